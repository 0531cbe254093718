package goruntime

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

//go:linkname errnoTexts syscall.errorstr
var errnoTexts [syscall.ENOTCAPABLE + 1]string

// ExplainSockets makes every attempt to reach the network fail with advice. In
// WebAssembly, package net is an imitation inside the program, which would report
// that a listening host had refused. It keeps only an error's text, so that is what
// must change. Connections to the program's own listeners still work.
func ExplainSockets(advice string) {
	errnoTexts[syscall.ECONNREFUSED] = advice
	errnoTexts[syscall.ECONNRESET] = advice // for a datagram that nobody listens for
	// Libraries that report in the background often drop their errors, so it is logged too.
	refused := func() { os.Stderr.WriteString("forktree: a connection was refused, because " + advice + "\n") }
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		refused()
		return nil, errors.New(advice)
	}
	var dial func(context.Context, string, *net.TCPAddr, *net.TCPAddr) (*net.TCPConn, error)
	dial = func(_ context.Context, network string, local, remote *net.TCPAddr) (*net.TCPConn, error) {
		dialHook = nil // or DialTCP would come back here
		defer func() { dialHook = dial }()
		conn, err := net.DialTCP(network, local, remote)
		if err != nil {
			refused()
		}
		return conn, err
	}
	dialHook = dial
}

//go:linkname dialHook net.testHookDialTCP
var dialHook func(ctx context.Context, network string, local, remote *net.TCPAddr) (*net.TCPConn, error)

// CarrierOf returns what sends a transport's requests in its place, or nil if it is to dial.
// It mirrors a variable that forktree's build adds to package http.
//
//go:linkname CarrierOf net/http.carrierOf
var CarrierOf func(*http.Transport) http.RoundTripper
