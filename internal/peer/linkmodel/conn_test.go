package linkmodel

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// A loaded machine can make anything late but nothing early, so these tests
// assert only least times. flow_test.go has the exact figures, in virtual time.

func TestBehavesAsANetConn(t *testing.T) {
	f := newFleet(t, Spec{NodeMbit: 10000, NodeRTT: 200 * time.Microsecond}, 0, "a0", "a1")
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		a, b := f.connect(t.Context(), "a0", "a1")
		return a, b, func() { a.Close(); b.Close() }, nil
	})
}

func TestEverythingTakesItsLatency(t *testing.T) {
	const rtt = 40 * time.Millisecond
	f := newFleet(t, Spec{}, rtt, "a0", "b0")
	var a, b net.Conn
	for _, c := range []struct {
		what  string
		least time.Duration
		do    func()
	}{
		{"a handshake", rtt, func() { a, b = f.connect(t.Context(), "a0", "b0") }},
		{"a round trip", rtt, func() { pass(a, b, 1); pass(b, a, 1) }},
		{"slow start to 1 MB", 6*rtt + rtt/2, func() { pass(a, b, 1<<20) }},
		{"a close", rtt / 2, func() { a.Close(); must(io.ReadAll(b)) }},
	} {
		if took := timed(c.do); took < c.least-time.Millisecond {
			t.Errorf("%s took %v, want at least %v", c.what, took, c.least)
		}
	}
}

func TestBytesArriveWholeAndCounted(t *testing.T) {
	f := newFleet(t, Spec{SiteMbit: 400, NodeMbit: 10000}, 2*time.Millisecond, "a0", "b0")
	a, b := f.connect(t.Context(), "a0", "b0")
	want := make([]byte, 10<<20)
	must(rand.NewChaCha8([32]byte{}).Read(want))
	go func() {
		for rest := want; len(rest) > 0; {
			rest = rest[must(a.Write(rest[:min(len(rest), 1+rand.IntN(1<<rand.IntN(20)))])):]
		}
		a.Close()
	}()
	var got []byte
	if took := timed(func() { got = must(io.ReadAll(b)) }); took < 200*time.Millisecond {
		t.Errorf("10 MiB crossed a 400 Mbit/s link in %v", took)
	}
	if !bytes.Equal(got, want) {
		t.Errorf("got %d bytes that differ from the %d sent", len(got), len(want))
	}
	c, n := f.Counters(), int64(len(want))
	if c.Nodes["a0"] != (Traffic{Sent: n}) || c.Sites["b"] != (Traffic{Received: n}) {
		t.Errorf("counters after %d bytes: %+v", n, c)
	}
}

func TestARateCanBeChangedFromAnotherView(t *testing.T) {
	f := newFleet(t, Spec{NodeMbit: 10000}, 0, "a0", "a1")
	a, b := f.connect(t.Context(), "a0", "a1")
	lab := must(Open(f.file))
	defer lab.Close()
	if err := lab.SetNodeRate("a1", 8); err != nil {
		t.Fatal(err)
	}
	if took := timed(func() { pass(a, b, 100_000) }); took < 99*time.Millisecond {
		t.Errorf("100 kB crossed an 8 Mbit/s link in %v", took)
	}
	if err := lab.SetNodeRate("a1", 0); err != nil {
		t.Fatal(err)
	}
	if p := f.path(0, 1); p.nanosPerByte() != 0.8 {
		t.Errorf("the restored link takes %v ns a byte", p.nanosPerByte())
	}
}

func wantSilence(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v through a partition", n, err)
	}
	c.SetReadDeadline(time.Time{})
}

// fill writes until c blocks, and returns how much it took.
func fill(t *testing.T, c net.Conn) int {
	t.Helper()
	c.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	n, err := c.Write(make([]byte, 128<<20))
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads ended with %v after %d bytes", err, n)
	}
	return n
}

func TestPartitionHoldsEverythingUntilHealed(t *testing.T) {
	f := newFleet(t, Spec{NodeMbit: 1000}, time.Millisecond, "a0", "a1", "b0")
	a, b := f.connect(t.Context(), "a0", "b0")
	site := must(f.Partition([]string{"a0", "a1"}, false))
	near, far := f.connect(t.Context(), "a0", "a1")
	pass(near, far, 1)
	node := must(f.Partition([]string{"b0"}, false))

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := f.Network("b0").Dial(ctx, f.addr("a0")); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a dial through a partition ended with %v", err)
	}
	held := fill(t, a)
	a.Close()
	wantSilence(t, b)
	f.Heal(site)
	wantSilence(t, b)
	f.Heal(node)
	if got := len(must(io.ReadAll(b))); got != held || held > 1<<20 {
		t.Errorf("%d bytes were held and %d delivered", held, got)
	}
}

func TestOneWayPartitionLosesOnlyWhatTheTargetSends(t *testing.T) {
	f := newFleet(t, Spec{}, time.Millisecond, "a0", "b0")
	a, b := f.connect(t.Context(), "a0", "b0")
	id := must(f.Partition([]string{"a0"}, true))
	pass(b, a, 100)
	a.Close()
	wantSilence(t, b)
	f.Heal(id)
	must(io.ReadAll(b))
}

func TestASlowReaderBlocksTheWriter(t *testing.T) {
	f := newFleet(t, Spec{NodeMbit: 10000}, 0, "a0", "a1")
	a, b := f.connect(t.Context(), "a0", "a1")
	written := fill(t, a)
	a.Close()
	if got := must(io.Copy(io.Discard, b)); got != int64(written) {
		t.Errorf("wrote %d bytes and read %d", written, got)
	}
}

func TestLazyLinksCountOnlyOnceGranted(t *testing.T) {
	f := newFleet(t, Spec{}, 0, "a0", "a1", "a2")
	link := func(ctx context.Context, child string, bytes int) (end func()) {
		dialled, accepted := f.connect(ctx, child, "a0")
		pass(accepted, dialled, bytes)
		return func() { dialled.Close(); accepted.Close() }
	}
	lazy := MarkLazy(t.Context())
	link(lazy, "a1", 64<<10)()
	link(lazy, "a1", 64<<10)
	link(lazy, "a2", 64<<10)
	link(lazy, "a2", 3<<10)         // refused
	link(t.Context(), "a2", 64<<10) // bulk
	if peaks := f.Counters().PeakLazyLinks; peaks["a0"] != 2 || peaks["a1"] != 1 || peaks["a2"] != 1 {
		t.Errorf("peaks are %v", peaks)
	}
}

// TestMain lets the test binary be node b0 in a process of its own, echoing.
func TestMain(m *testing.M) {
	file := os.Getenv("LINKMODEL_ECHO")
	if file == "" {
		os.Exit(m.Run())
	}
	model := must(Open(file))
	l := must(model.Network("b0").Listen(model.desc.Nodes[model.nodeByName["b0"]].Addr))
	os.Stdout.Close()
	for {
		c := must(l.Accept())
		go io.Copy(c, c)
	}
}

// startEcho moves node b0 to another process.
func (f *fleet) startEcho() (kill func()) {
	f.listeners["b0"].Close()
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), "LINKMODEL_ECHO="+f.file), os.Stderr
	listening := must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		f.t.Fatal(err)
	}
	kill = func() { cmd.Process.Kill(); cmd.Wait() }
	f.t.Cleanup(kill)
	must(io.ReadAll(listening))
	return kill
}

func TestACrashIsHeardLateAndTheNodeCanReturn(t *testing.T) {
	const rtt = 40 * time.Millisecond
	f := newFleet(t, Spec{}, rtt, "a0", "b0")
	for _, partitioned := range []bool{false, true} {
		kill := f.startEcho()
		c := must(f.Network("a0").Dial(t.Context(), f.addr("b0")))
		defer c.Close()
		pass(c, c, 100)
		if partitioned {
			id := must(f.Partition([]string{"b0"}, false))
			kill()
			wantSilence(t, c)
			f.Heal(id)
			must(io.ReadAll(c))
		} else if took := timed(func() { kill(); must(io.ReadAll(c)) }); took < rtt/2 {
			t.Errorf("the crash was heard after %v", took)
		}
		for err := error(nil); err == nil; {
			_, err = c.Write(make([]byte, 1<<10))
		}
		if _, err := f.Network("a0").Dial(t.Context(), f.addr("b0")); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialling a dead node: %v", err)
		}
	}
}
