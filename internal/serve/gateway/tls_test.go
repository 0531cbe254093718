package gateway

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func serveTLS(t *testing.T, curves ...tls.CurveID) *Server {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	donor.TLS.CurvePreferences = curves
	return serve(t, echo, func(s *Server) { s.tls = donor.TLS.Clone() })
}

func offering(protocols int) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, NextProtos: append(slices.Repeat([]string{"x"}, protocols), "http/1.1")}
}

// A deafConn ends a handshake after the hello.
type deafConn struct{ net.Conn }

func (deafConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestALongHelloIsPaidForAndALongerOneRefused(t *testing.T) {
	s := serveTLS(t)
	if tls.Client(call(t, s, "").TCPConn, offering(30_000)).Handshake() == nil {
		t.Fatal("a hello of 60 KB was taken")
	}
	await(t, "it is forgotten", func() bool { return s.budget.held.Load() == 0 })

	const protocols, bytesEach = 5000, 16
	stalled := call(t, s, "")
	tls.Client(deafConn{stalled}, offering(protocols)).Handshake()
	await(t, "its list is charged", func() bool { return s.budget.held.Load() > connectionBytes+tlsBytes+protocols*bytesEach })
	stalled.Close()

	// The key that the client offers first is not one that this server takes, so it sends two hellos.
	s.Close()
	s = serveTLS(t, tls.CurveP384)
	if tls.Client(call(t, s, "").TCPConn, offering(protocols)).Handshake() == nil {
		t.Error("two hellos of 10 KB were taken")
	}
	buyer := tls.Client(call(t, s, "").TCPConn, offering(1))
	go io.WriteString(buyer, post+"Content-Length: 500000\r\n\r\n"+strings.Repeat("x", 500000))
	caller{in: bufio.NewReader(buyer)}.expect(t, "POST", 200, strings.Repeat("x", 500000))
}

// writePair returns the certificate, of which it leaves path.crt and path.key.
func writePair(t *testing.T, path string) []byte {
	public, private, _ := ed25519.GenerateKey(nil)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(err,
		os.WriteFile(path+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(path+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)); err != nil {
		t.Fatal(err)
	}
	return certificate
}

func TestFirstClientAfterARenewalGetsTheNewCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shop := filepath.Join(t.TempDir(), "shop")
		writePair(t, shop)
		c, err := LoadCertificates([]string{shop + ".crt"}, []string{shop + ".key"}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		renewed := writePair(t, shop)
		time.Sleep(2 * rereadEvery)
		if !slices.Equal(c.pairs()[0].Leaf.Raw, renewed) {
			t.Error("it got the old one")
		}
	})
}

func TestABadPairKeepsItsCertificateAndTheOthersAreRenewed(t *testing.T) {
	promo, shop := filepath.Join(t.TempDir(), "promo"), filepath.Join(t.TempDir(), "shop")
	kept := writePair(t, promo)
	writePair(t, shop)
	c, err := LoadCertificates([]string{promo + ".crt", shop + ".crt"}, []string{promo + ".key", shop + ".key"}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	os.Remove(promo + ".key")
	renewed := writePair(t, shop)
	if c.read() == nil {
		t.Error("the bad pair is not reported")
	}
	if pairs := c.pairs(); !slices.Equal(pairs[0].Leaf.Raw, kept) || !slices.Equal(pairs[1].Leaf.Raw, renewed) {
		t.Error("the gateway does not have the bad pair's old certificate, and the other's new one")
	}
}
