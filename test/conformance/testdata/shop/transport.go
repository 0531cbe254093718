package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// setting makes a call with one of the default transport's settings changed. A normal
// server changes a copy, since its background calls would race with the change.
var _ = route("/setting", func(r *http.Request) []any {
	t := http.DefaultTransport.(*http.Transport)
	if runtime.GOOS != "wasip1" {
		t = t.Clone()
	}
	proxy, dial := t.Proxy, t.DialContext
	defer func() { t.Proxy, t.DialContext, t.DisableCompression = proxy, dial, false }()
	blocked := errors.New("blocked")
	switch r.FormValue("name") {
	case "proxy":
		t.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: "127.0.0.1:1"})
	case "dial":
		t.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, blocked }
	case "control":
		t.DialContext = (&net.Dialer{Control: func(string, string, syscall.RawConn) error { return blocked }}).DialContext
	case "timeout":
		t.DialContext = (&net.Dialer{Timeout: time.Minute}).DialContext
	case "compression":
		t.DisableCompression = true
	}
	response, err := (&http.Client{Transport: t}).Get(upstream + "/gzip")
	if err != nil {
		return []any{"failed"}
	}
	defer response.Body.Close()
	return []any{response.Uncompressed, response.Header["Content-Encoding"], response.Header["Forktree-Uncompressed"]}
})

// trace asks whether a call that timed out was sent.
var _ = route("/trace", func(r *http.Request) []any {
	var connected, wrote atomic.Bool
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	_, err := post(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { connected.Store(info.Conn.RemoteAddr() != nil) },
		WroteRequest: func(httptrace.WroteRequestInfo) { wrote.Store(true) },
	}), "/stall", "")
	return []any{err != nil, connected.Load(), wrote.Load()}
})
