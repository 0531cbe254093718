package sdk

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"unsafe"
)

// checkSettings refuses a request for which t has a setting that the node, which makes
// the connections, would pass over. Such a setting is often a guard.
func checkSettings(t *http.Transport, r *http.Request) error {
	if c := t.TLSClientConfig; r.URL.Scheme == "https" && c != nil &&
		(c.RootCAs != nil || c.Certificates != nil || c.GetClientCertificate != nil || c.VerifyConnection != nil || c.VerifyPeerCertificate != nil ||
			c.ServerName != "" && c.ServerName != r.URL.Hostname()) {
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
	return t.DialContext != nil && !dialsPlainly(t) || t.Dial != nil
}

// dialsPlainly reports whether DialContext is that of a net.Dialer which sets only times.
func dialsPlainly(t *http.Transport) bool {
	type methodValue struct {
		code   uintptr
		dialer *net.Dialer // only if code is that of the method
	}
	plain := new(net.Dialer).DialContext
	given := *(**methodValue)(unsafe.Pointer(&t.DialContext))
	if given.code != (*(**methodValue)(unsafe.Pointer(&plain))).code {
		return false
	}
	d := given.dialer
	return d.Control == nil && d.ControlContext == nil && d.LocalAddr == nil && d.Resolver == nil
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
