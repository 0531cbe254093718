package sdk

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"time"
	"unsafe"

	"github.com/forktree/forktree/internal/abi"
)

// checkSettings refuses a request for which t has a setting that the node, which makes
// the connections, would pass over. Such a setting is often a guard.
func checkSettings(t *http.Transport, r *http.Request) error {
	if c := t.TLSClientConfig; r.URL.Scheme == "https" && c != nil &&
		(c.RootCAs != nil || c.Certificates != nil || c.GetClientCertificate != nil || c.VerifyConnection != nil || c.VerifyPeerCertificate != nil ||
			c.EncryptedClientHelloConfigList != nil || c.ServerName != "" && c.ServerName != r.URL.Hostname()) {
		return errors.New("the node makes a function's TLS connections, and cannot use the certificates or checks in TLSClientConfig")
	}
	if hasOwnDialer(t) || r.URL.Scheme == "https" && (t.DialTLSContext != nil || t.DialTLS != nil) {
		return errors.New("the node makes a function's connections, and cannot use the dialer in an http.Transport; to limit where calls go, use allow_hosts in the manifest")
	}
	if t.Proxy == nil {
		return nil
	}
	proxy, err := t.Proxy(r)
	if err == nil && proxy != nil {
		err = errors.New("the node makes a function's connections, and cannot use the proxy from an http.Transport or the environment")
	}
	return err
}

func hasOwnDialer(t *http.Transport) bool {
	return t.DialContext != nil && plainDialer(t) == nil || t.Dial != nil
}

// plainDialer returns the net.Dialer whose DialContext t has, if that sets only times.
func plainDialer(t *http.Transport) *net.Dialer {
	type methodValue struct {
		code   uintptr
		dialer *net.Dialer // only if code is that of the method
	}
	plain := new(net.Dialer).DialContext
	given := *(**methodValue)(unsafe.Pointer(&t.DialContext))
	if given == nil || given.code != (*(**methodValue)(unsafe.Pointer(&plain))).code {
		return nil
	}
	if d := given.dialer; d.Control == nil && d.ControlContext == nil && d.LocalAddr == nil && d.Resolver == nil {
		return d
	}
	return nil
}

// limitsOf returns the value for abi.LimitsHeader, or "" if t is no stricter than the node.
func limitsOf(t *http.Transport, r *http.Request) string {
	const nodesPatience = 10 * time.Second
	millis := func(limit time.Duration) uint16 {
		if limit <= 0 || limit >= nodesPatience {
			return 0
		}
		return uint16(max(limit.Milliseconds(), 1))
	}
	var limits abi.Limits
	if d := plainDialer(t); d != nil {
		limits.DialMillis = millis(d.Timeout)
	}
	limits.HandshakeMillis = millis(t.TLSHandshakeTimeout)
	if c := t.TLSClientConfig; c != nil && r.URL.Scheme == "https" {
		if limits.MaxVersion, limits.CipherSuites = c.MaxVersion, c.CipherSuites; c.MinVersion > tls.VersionTLS12 {
			limits.MinVersion = c.MinVersion
		}
		for _, curve := range c.CurvePreferences {
			limits.Curves = append(limits.Curves, uint16(curve))
		}
	}
	if int(limits.DialMillis|limits.HandshakeMillis|limits.MinVersion|limits.MaxVersion)+len(limits.CipherSuites)+len(limits.Curves) == 0 {
		return ""
	}
	return limits.String()
}

// traceSending comes before the call. The node does not say how far a call got, and a
// caller that hears nothing of a request may take it to be safe to send again.
func traceSending(trace *httptrace.ClientTrace) {
	if trace.GotConn != nil {
		conn, _ := net.Pipe() // tracers ask it for its addresses
		trace.GotConn(httptrace.GotConnInfo{Conn: conn})
	}
	if trace.WroteHeaders != nil {
		trace.WroteHeaders()
	}
	if trace.WroteRequest != nil {
		trace.WroteRequest(httptrace.WroteRequestInfo{})
	}
}
