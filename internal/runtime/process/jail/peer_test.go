package jail

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodesSocketsSendEachWriteAtOnce(t *testing.T) {
	fd, err := socketFrom(netip.MustParseAddr("127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(fd)
	if on, err := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_NODELAY); on == 0 {
		t.Errorf("TCP_NODELAY is off: %v", err)
	}
}
