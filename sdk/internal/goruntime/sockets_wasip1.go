package goruntime

import (
	"context"
	"errors"
	"net"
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
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New(advice) }
}
