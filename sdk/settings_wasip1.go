package sdk

import (
	"cmp"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"strings"
	"sync/atomic"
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
	if rest, named := strings.CutPrefix(r.URL.Opaque, "//"); named && !strings.HasPrefix(rest+"/", r.URL.Host+"/") {
		return errors.New("the request's URL.Opaque names another host than its URL.Host; use URL.RawPath")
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
	const nodesPatience, nodesIdleTime, mostResends = 10 * time.Second, 90 * time.Second, 64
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
	if c := t.TLSClientConfig; c != nil {
		if limits.MaxVersion, limits.CipherSuites = c.MaxVersion, c.CipherSuites; c.MinVersion > tls.VersionTLS12 {
			limits.MinVersion = c.MinVersion
		}
		for _, curve := range c.CurvePreferences {
			limits.Curves = append(limits.Curves, uint16(curve))
		}
	}
	if protocols := protocolsOf(t); protocols != abi.HTTP1|abi.HTTP2 {
		limits.Protocols = protocols
	}
	if t.IdleConnTimeout > 0 && t.IdleConnTimeout < nodesIdleTime {
		limits.IdleTenths = uint16(max(t.IdleConnTimeout/(time.Second/10), 1))
	}
	if t.MaxResponseHeaderBytes > 0 && t.MaxResponseHeaderBytes <= math.MaxUint16 {
		limits.HeaderBytes = uint16(t.MaxResponseHeaderBytes)
	}
	idle := cmp.Or(t.MaxIdleConnsPerHost, http.DefaultMaxIdleConnsPerHost)
	if t.MaxIdleConns != 0 {
		idle = min(idle, t.MaxIdleConns)
	}
	switch {
	case t.DisableKeepAlives || r.Close || idle < 0:
		limits.Flags = abi.SingleUse
	case idle != http.DefaultMaxIdleConnsPerHost:
		limits.Resends = uint16(min(idle, mostResends))
	}
	if r.Body != nil && r.Body != http.NoBody && r.GetBody == nil {
		limits.Flags |= abi.NoRewind
	}
	if strings.Contains(r.URL.RawQuery, "#") {
		limits.Flags |= abi.NoFragment
	}
	if reflect.ValueOf(&limits).Elem().IsZero() { // which saves most calls the encoding
		return ""
	}
	return limits.String()
}

// ownProtocols is the one key in the TLSNextProto that the SDK gives to the default transport, and so to its clones.
// A program that sets an empty one asks for HTTP/1.1.
const ownProtocols = "forktree"

// protocolsOf returns what net/http would let t speak.
func protocolsOf(t *http.Transport) (protocols uint16) {
	if p := t.Protocols; p != nil {
		for i, allowed := range []bool{p.HTTP1(), p.HTTP2(), p.UnencryptedHTTP2()} {
			if allowed {
				protocols |= abi.HTTP1 << i
			}
		}
		return cmp.Or(protocols, abi.HTTP1)
	}
	if _, own := t.TLSNextProto[ownProtocols]; t.TLSNextProto["h2"] != nil || own && t.ForceAttemptHTTP2 {
		return abi.HTTP1 | abi.HTTP2
	}
	return abi.HTTP1
}

// idleConnections is a transport's map of them. It is nil in a new one, and after CloseIdleConnections.
var idleConnections, _ = reflect.TypeFor[http.Transport]().FieldByName("idleConn")

// beginUse reports whether t would have no connection yet. The next call is then told that it has, unless undo is called.
func beginUse(t *http.Transport) (renew bool, undo func()) {
	if idleConnections.Type == nil || idleConnections.Type.Kind() != reflect.Map {
		panic("this release of forktree does not work with this Go's http.Transport; upgrade forktree")
	}
	idle := (*unsafe.Pointer)(unsafe.Add(unsafe.Pointer(t), idleConnections.Offset))
	if atomic.LoadPointer(idle) != nil {
		return false, nil
	}
	atomic.StorePointer(idle, reflect.MakeMap(idleConnections.Type).UnsafePointer())
	return true, func() { atomic.StorePointer(idle, nil) }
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
