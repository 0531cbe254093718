package egress

import (
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
)

func TestWhatAStopMustCutIsResetAndLogged(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	outside, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	host, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	var r Relay
	var log strings.Builder
	c := &connection{target: "collector:5140"} // whose server's end never comes
	c.outside.Store(outside.(*net.TCPConn))
	r.track(c, &Session{config: Config{Output: &log}})
	r.Flush(flushPeriod)
	if _, err := io.ReadAll(host); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the host read %v", err)
	}
	if !strings.Contains(log.String(), "collector:5140 was reset") {
		t.Errorf("the log has %q", log.String())
	}
}
