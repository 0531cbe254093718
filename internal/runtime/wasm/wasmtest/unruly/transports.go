package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/url"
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
	"proxied": {Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: "127.0.0.1:1"})},
	"pinned":  {TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}},
	"renamed": {TLSClientConfig: &tls.Config{ServerName: "shop.example"}},
	"modern":  {TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13}},
	"choosy":  {TLSClientConfig: &tls.Config{CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384}}},
	"curved":  {TLSClientConfig: &tls.Config{CurvePreferences: []tls.CurveID{tls.CurveP521}}},
	"hidden":  {TLSClientConfig: &tls.Config{EncryptedClientHelloConfigList: []byte{0}}},
	"hasty":   {TLSHandshakeTimeout: time.Nanosecond},
	"dials": {DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}},
}
