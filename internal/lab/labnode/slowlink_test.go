package labnode

import (
	"io"
	"sync/atomic"
	"testing"
	"time"
)

// A busy machine can only make the transfer slower, so the bound is safe.
func TestACappedLinkIsSlowEachWay(t *testing.T) {
	const size, least = 1 << 20, 200 * time.Millisecond // it takes 262 ms at the rate
	for _, capSender := range []bool{true, false} {
		var slow, free atomic.Int64
		sender, receiver := newCappedNetwork(&slow), newCappedNetwork(&free)
		if !capSender {
			sender, receiver = receiver, sender
		}
		l, err := receiver.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		out, err := sender.Dial(t.Context(), l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		in, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer in.Close()
		slow.Store(32_000) // after the connection was made
		began := time.Now()
		go func() {
			out.Write(make([]byte, size))
			out.Close()
		}()
		if n, err := io.Copy(io.Discard, in); n != size || err != nil || time.Since(began) < least {
			t.Errorf("%d bytes came in %v: %v", n, time.Since(began), err)
		}
	}
}
