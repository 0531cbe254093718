package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestAListenerThatIsTakenOverActsAsBefore(t *testing.T) {
	for _, at := range []string{"127.0.0.1:0", "[::1]:0"} {
		ordinary, err := net.Listen("tcp", at)
		if err != nil {
			t.Logf("this machine has no %s: %v", at, err)
			continue
		}
		dialled, err := net.Dial("tcp", ordinary.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialled.Close()
		listener, err := TakeOver(ordinary.(*net.TCPListener))
		if err != nil {
			t.Fatal(err)
		}
		socket, err := listener.Accept()
		if err != nil || socket.RemoteAddr().String() != dialled.LocalAddr().String() {
			t.Fatalf("from %v came %v, %v", dialled.LocalAddr(), socket, err)
		}
		conn := Wrap(socket.(Socket))
		defer conn.Close()
		conn.SetReadDeadline(time.Now().Add(time.Millisecond))
		if err := conn.Await(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a wait ended in %v", err)
		}
		io.WriteString(conn, "sold")
		conn.CloseWrite()
		if got, err := io.ReadAll(dialled); string(got) != "sold" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		time.AfterFunc(time.Millisecond, func() { listener.Close() })
		if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("its close gave %v", err)
		}
	}
}
