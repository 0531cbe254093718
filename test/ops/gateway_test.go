package ops

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// writeCertificate leaves a self-signed path.crt and path.key, for servers and clients alike.
func writeCertificate(t *testing.T, path, host string) *x509.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(time.Now().UnixNano()), DNSNames: []string{host}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	must(t, os.WriteFile(path+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	must(t, os.WriteFile(path+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
	certificate, err := x509.ParseCertificate(der)
	must(t, err)
	return certificate
}

// clientOf reaches one node, whatever host a URL names.
func clientOf(node *local.Node, trusted ...*x509.Certificate) *http.Client {
	roots := x509.NewCertPool()
	for _, certificate := range trusted {
		roots.AddCert(certificate)
	}
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots},
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, node.GatewayAddr)
		},
	}}
}

func TestGatewayServesHostNamesOverTLS(t *testing.T) {
	t.Parallel()
	shop, wildcard := filepath.Join(t.TempDir(), "shop"), filepath.Join(t.TempDir(), "wildcard")
	first, second := writeCertificate(t, shop, "shop.example.com"), writeCertificate(t, wildcard, "*.fn.example.com")
	cluster := startEcho(t, local.Config{Sites: []int{2}, Args: []string{
		"--gateway-cert", shop + ".crt", "--gateway-key", shop + ".key", "--gateway-cert", wildcard + ".crt", "--gateway-key", wildcard + ".key",
		"--host=Shop.example.com=echo", "--domain=fn.example.com",
	}}, "s0-n0")
	node := cluster.Node("s0-n1")
	client := clientOf(node, first, second)

	for url, want := range map[string]string{
		"https://shop.example.com/cart?seat=7":       "GET shop.example.com /cart?seat=7",
		"https://SHOP.example.com:443/":              "GET SHOP.example.com:443 /",
		"https://shop.example.com/function/other/x":  "GET shop.example.com /function/other/x",
		"https://echo.fn.example.com/cart":           "GET echo.fn.example.com /cart",
		"https://127.0.0.1/function/echo/cart":       "GET 127.0.0.1 /cart",
		"https://missing.fn.example.com/":            "unknown_function",
		"https://shop.example.com/forge":             "X-Forwarded-Proto: https",
		"https://127.0.0.1/cart":                     "not_found",
		"https://shop.example.com/readyz?from=probe": "ok\n",
	} {
		_, body := fetch(t, client, url)
		mustContain(t, body, want)
	}
	large := strings.Repeat("seat", 100_000) // many records
	response, err := client.Post("https://shop.example.com/", "text/plain", strings.NewReader(large))
	must(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.HasSuffix(string(body), large) {
		t.Errorf("%s, with %d bytes", response.Status, len(body))
	}
	if _, err := client.Get("http://shop.example.com/"); err == nil {
		t.Error("plain HTTP was answered")
	}

	renewed := clientOf(node, writeCertificate(t, shop, "shop.example.com"))
	clustertest.Eventually(t, func() error {
		response, err := renewed.Get("https://shop.example.com/healthz")
		if err != nil {
			return fmt.Errorf("the renewed certificate is not in use: %w", err)
		}
		return response.Body.Close()
	})
}
