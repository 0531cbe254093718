package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// transports are made as libraries make theirs.
var transports = map[string]*http.Transport{
	"bare":   {},
	"copied": http.DefaultTransport.(*http.Transport).Clone(),
	"pooled": {
		Proxy:             http.ProxyFromEnvironment,
		DialContext:       (&net.Dialer{Timeout: 30 * time.Second, KeepAlive: 30 * time.Second}).DialContext,
		ForceAttemptHTTP2: true,
		MaxIdleConns:      100,
	},
	"proxied":    {Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: "127.0.0.1:1"})},
	"pinned":     {TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}},
	"renamed":    {TLSClientConfig: &tls.Config{ServerName: "shop.example"}},
	"modern":     {TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13}},
	"choosy":     {TLSClientConfig: &tls.Config{CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384}}},
	"curved":     {TLSClientConfig: &tls.Config{CurvePreferences: []tls.CurveID{tls.CurveP521}}},
	"hidden":     {TLSClientConfig: &tls.Config{EncryptedClientHelloConfigList: []byte{0}}},
	"hasty":      {TLSHandshakeTimeout: time.Nanosecond},
	"default":    http.DefaultTransport.(*http.Transport),
	"once":       {DisableKeepAlives: true},
	"keeps none": {MaxIdleConnsPerHost: -1},
	"keeps one":  {MaxIdleConns: 1},
	"impatient":  {IdleConnTimeout: time.Millisecond},
	"narrow":     {MaxConnsPerHost: 1},
	"terse":      {MaxResponseHeaderBytes: 10},
	"dials": {DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}},
}

// callByTransport calls ?url= by the transport of that ?kind=, with one ?twist=.
func callByTransport(r *http.Request) (*http.Response, error) {
	client := &http.Client{Transport: transports[r.FormValue("kind")]}
	request, err := http.NewRequest(http.MethodGet, r.FormValue("url"), nil)
	if err != nil {
		return nil, err
	}
	switch r.FormValue("twist") {
	case "close":
		request.Close = true
	case "close idle":
		client.CloseIdleConnections()
	case "new":
		client.Transport = transports[r.FormValue("kind")].Clone()
	case "stream":
		request.Header.Set("Idempotency-Key", "7")
		fallthrough
	case "charge":
		request.Method, request.Body = http.MethodPost, io.NopCloser(strings.NewReader("cents=9500"))
	case "hash":
		request.URL.RawQuery, request.URL.Fragment = "seat=#7&row=2", "top"
	case "opaque":
		request.URL.Opaque = "//elsewhere.example/"
	case "cancel":
		cancel := make(chan struct{})
		request.Cancel = cancel
		close(cancel)
	case "beside its twin": // which has the same settings, and a slow call open
		twin := &http.Client{Transport: &http.Transport{MaxConnsPerHost: transports[r.FormValue("kind")].MaxConnsPerHost}}
		twin.Get(r.FormValue("url"))
		client.Get(r.FormValue("url"))
		done := make(chan struct{})
		go func() {
			twin.Get(r.FormValue("url") + "/together")
			close(done)
		}()
		client.Get(r.FormValue("url") + "/together")
		<-done
	case "three for later":
		for range 3 {
			go client.Get(r.FormValue("url") + "/later")
		}
		return http.DefaultClient.Do(request)
	case "hundred for later":
		defer func() {
			for range 100 {
				go client.Get(r.FormValue("url") + "/later")
			}
		}()
	case "close idle, five":
		client.CloseIdleConnections()
		fallthrough
	case "five":
		done := make(chan struct{})
		for range 5 {
			go func() {
				client.Get(r.FormValue("url") + "/together")
				done <- struct{}{}
			}()
		}
		for range 5 {
			<-done
		}
	}
	return client.Do(request)
}
