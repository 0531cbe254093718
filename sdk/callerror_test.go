package sdk

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"testing"
)

func kindOf(err error) string {
	kind := fmt.Sprint(err, os.IsTimeout(err), err == io.EOF)
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET} {
		kind += fmt.Sprint(" ", errors.Is(err, cause))
	}
	if op, ok := err.(*net.OpError); ok {
		kind += " " + op.Op
	}
	if dns, ok := errors.AsType[*net.DNSError](err); ok {
		kind += fmt.Sprint(" ", dns.Name, dns.IsNotFound)
	}
	_, unverified := errors.AsType[*tls.CertificateVerificationError](err)
	return fmt.Sprint(kind, unverified)
}

func TestCallErrorsKeepTheirKind(t *testing.T) {
	rude := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		if io.WriteString(conn, r.FormValue("say")); r.URL.Path == "/reset" {
			conn.(*net.TCPConn).SetLinger(0)
		}
		conn.Close()
	}))
	defer rude.Close()
	unknown := httptest.NewUnstartedServer(nil)
	unknown.Config.ErrorLog = log.New(io.Discard, "", 0)
	unknown.StartTLS()
	defer unknown.Close()

	all := []error{
		&net.OpError{Op: "dial", Net: "tcp", Err: &net.DNSError{Name: "pay.example", Server: "[::1]:53", Err: "no such host", IsNotFound: true}},
		&net.OpError{Op: "dial", Net: "tcp", Addr: &net.TCPAddr{IP: net.IPv6loopback, Port: 80}, Err: os.ErrDeadlineExceeded},
	}
	for _, url := range []string{"http://127.0.0.1:1", rude.URL, rude.URL + "/reset", rude.URL + "/?say=HTTP/1.1+200+OK%0D%0A", unknown.URL} {
		request, _ := http.NewRequest("POST", url, nil)
		_, err := new(http.Transport).RoundTrip(request)
		all = append(all, err)
	}
	for _, err := range all {
		if got, want := kindOf(callError(err.Error())), kindOf(err); got != want {
			t.Errorf("\ngot  %s\nwant %s", got, want)
		}
	}
}
