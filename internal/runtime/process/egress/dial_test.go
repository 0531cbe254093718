package egress

import (
	"io"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/outbound"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestServerThatKeepsNoConnectionLeavesOthersTheirPorts(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const ports = 64
	var insides []*net.TCPConn
	for range ports + 1 {
		inside, server := socketPair(t)
		server.Close()
		insides = append(insides, inside)
	}
	var lacks error
	control(insides[0], func(fd int) { _, lacks = unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE) })
	testenv.Need(t, lacks == nil, "Linux 6.3")
	for name, value := range map[string]string{"ip_local_port_range": "20000 20063", "tcp_tw_reuse": "0"} {
		testenv.Need(t, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0) == nil, "a network whose settings can be changed")
	}
	const target = "127.0.0.1:9000"
	host, err := net.Listen("tcp", target)
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	go func() {
		for conn, err := host.Accept(); err == nil; conn, err = host.Accept() {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	call := func(function outbound.ServerPorts, inside *net.TCPConn) error {
		outside, err := new(Relay).dialHost(t.Context(), target, function)
		if err == nil {
			c := &connection{target: target, ports: function}
			c.inside.Store(inside)
			c.outside.Store(outside.(*net.TCPConn))
			c.carry(Tap{})
			c.close()
		}
		return err
	}
	calls := 0
	for calls < ports && call("shop", insides[calls]) == nil {
		calls++
	}
	if err := call("another", insides[ports]); err != nil || calls < ports*3/4 {
		t.Errorf("after %d calls, another function got %v", calls, err)
	}
}
