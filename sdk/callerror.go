package sdk

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
)

// callError rebuilds an error of net/http's from its text, which is all that the node
// sends. Callers decide by its kind whether a payment may be tried again.
func callError(text string) error {
	if op, rest, ok := strings.Cut(text, " tcp"); ok && (op == "dial" || op == "read" || op == "write") {
		address, why, _ := strings.Cut(rest, ": ")
		err := &net.OpError{Op: op, Net: "tcp", Err: callError(why)}
		if address != "" {
			err.Addr = tcpAddress(address[1:])
		}
		return err
	}
	if rest, ok := strings.CutPrefix(text, "lookup "); ok {
		asked, why, _ := strings.Cut(rest, ": ")
		name, server, _ := strings.Cut(asked, " on ")
		notFound := why == "no such host"
		return &net.DNSError{Name: name, Server: server, Err: why, IsNotFound: notFound, IsTemporary: !notFound, IsTimeout: strings.HasSuffix(why, "timeout")}
	}
	if why, ok := strings.CutPrefix(text, "tls: failed to verify certificate: "); ok {
		return &tls.CertificateVerificationError{Err: errors.New(why)}
	}
	for _, known := range knownCauses {
		if text == known.cause.Error() {
			return known.cause
		} else if strings.HasSuffix(text, known.ending) {
			return causedError{text, known.cause}
		}
	}
	return errors.New(text)
}

// knownCauses spells out the endings, since WebAssembly words its errors differently.
var knownCauses = []struct {
	ending string
	cause  error
}{
	{"unexpected EOF", io.ErrUnexpectedEOF},
	{"EOF", io.EOF},
	{"connection refused", syscall.ECONNREFUSED},
	{"connection reset by peer", syscall.ECONNRESET},
	{"broken pipe", syscall.EPIPE},
	{"no route to host", syscall.EHOSTUNREACH},
	{"network is unreachable", syscall.ENETUNREACH},
	{"connection timed out", syscall.ETIMEDOUT},
	{"i/o timeout", os.ErrDeadlineExceeded},
	{"TLS handshake timeout", os.ErrDeadlineExceeded},
	{"context deadline exceeded", context.DeadlineExceeded},
}

// A causedError is a net.Error.
type causedError struct {
	text  string
	cause error
}

func (e causedError) Error() string   { return e.text }
func (e causedError) Unwrap() error   { return e.cause }
func (e causedError) Timeout() bool   { return os.IsTimeout(e.cause) }
func (e causedError) Temporary() bool { return e.Timeout() }

type tcpAddress string

func (a tcpAddress) Network() string { return "tcp" }
func (a tcpAddress) String() string  { return string(a) }
