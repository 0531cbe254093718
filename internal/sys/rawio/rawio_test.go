package rawio

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func pair(t *testing.T) (a, b *Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return Wrap(dialled), Wrap(accepted)
}

func TestBytesSurviveAFullSocket(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		for part := range slices.Chunk(sent, SmallBytes-1) {
			a.Write(part)
		}
		a.Close()
	}()
	if err := b.Await(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond) // the socket fills
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d bytes of %d, or other bytes: %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	a, b := pair(t)
	expect := func(want error) {
		t.Helper()
		if _, err := a.Read(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("got %v; want %v", err, want)
		}
	}
	a.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
	expect(os.ErrDeadlineExceeded)
	a.SetReadDeadline(time.Time{})
	b.Socket.(*net.TCPConn).SetLinger(0)
	b.Close()
	expect(syscall.ECONNRESET)
	expect(io.EOF)
	a.Close()
	expect(net.ErrClosed)
}
