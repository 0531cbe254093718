package linkmodel

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"
)

// fleet is a model whose nodes all live in the test's process. A node's site
// is the first letter of its name.
type fleet struct {
	*Model
	t         testing.TB
	file      string
	listeners map[string]net.Listener
}

func newFleet(t testing.TB, spec Spec, siteRTT time.Duration, names ...string) *fleet {
	t.Helper()
	f := &fleet{t: t, file: filepath.Join(t.TempDir(), "links"), listeners: map[string]net.Listener{}}
	spec.SiteRTT = func(_, _ string) time.Duration { return siteRTT }
	for _, name := range names {
		f.listeners[name] = must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { f.listeners[name].Close() })
		spec.Nodes = append(spec.Nodes, Node{Name: name, Site: name[:1], Addr: f.listeners[name].Addr().String()})
	}
	if err := Create(f.file, spec); err != nil {
		t.Fatal(err)
	}
	f.Model = must(Open(f.file))
	for name, l := range f.listeners {
		f.listeners[name] = &listener{Listener: l, network: f.Network(name)}
	}
	return f
}

func (f *fleet) addr(node string) string { return f.listeners[node].Addr().String() }

func (f *fleet) connect(ctx context.Context, from, to string) (dialled, accepted net.Conn) {
	dialled = must(f.Network(from).Dial(ctx, f.addr(to)))
	accepted = must(f.listeners[to].Accept())
	f.t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// pass sends n bytes from one end to the other.
func pass(from, to net.Conn, n int) {
	go from.Write(make([]byte, n))
	must(io.CopyN(io.Discard, to, int64(n)))
}

func timed(do func()) time.Duration {
	start := time.Now()
	do()
	return time.Since(start)
}
