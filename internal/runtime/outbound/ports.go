package outbound

import (
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// timeWait is how long Linux holds the port of a connection that this end closed first.
const timeWait = time.Minute

// A portLedger counts the ports that closed connections still hold. The node's ports for
// one address are shared by all its functions, and each owner has a budget of an eighth.
// Past that it keeps its connections where it would have replaced them. If it cannot, it may go on
// while a quarter of the ports is left for the others. There are no more entries than held ports.
type portLedger struct {
	first int    // of the ports
	ports int    // that the kernel chooses from
	reuse string // net.ipv4.tcp_tw_reuse

	mu        sync.Mutex
	held      []heldPort // oldest first
	byOwner   map[string]int
	byAddress map[string]int
}

type heldPort struct {
	owner, address string
	until          time.Time
}

// nodesPorts is shared by the runtimes, as the ports are.
var nodesPorts = sync.OnceValue(newPortLedger)

func newPortLedger() *portLedger {
	// Linux's defaults stand if its settings cannot be read.
	low, high, reuse := 32768, 60999, "2"
	for name, values := range map[string][]any{"ip_local_port_range": {&low, &high}, "tcp_tw_reuse": {&reuse}} {
		text, _ := os.ReadFile("/proc/sys/net/ipv4/" + name)
		_, _ = fmt.Sscan(string(text), values...)
	}
	return &portLedger{first: low, ports: high - low + 1, reuse: reuse, byOwner: map[string]int{}, byAddress: map[string]int{}}
}

func (l *portLedger) hold(now time.Time, owner, address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
	l.held = append(l.held, heldPort{owner, address, now.Add(timeWait)})
	l.byOwner[owner]++
	l.byAddress[address]++
}

func (l *portLedger) expire(now time.Time) {
	subtract := func(counts map[string]int, key string) {
		counts[key]--
		if counts[key] == 0 {
			delete(counts, key)
		}
	}
	for ; len(l.held) > 0 && !now.Before(l.held[0].until); l.held = l.held[1:] {
		subtract(l.byOwner, l.held[0].owner)
		subtract(l.byAddress, l.held[0].address)
	}
}

func (l *portLedger) overBudget(now time.Time, owner string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
	return l.byOwner[owner] >= l.ports/8
}

// admit says why an owner may not open one more connection to an address.
func (l *portLedger) admit(now time.Time, owner, address string) error {
	if !l.overBudget(now, owner) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byAddress[address] < l.ports*3/4 {
		return nil
	}
	return fmt.Errorf("the function has closed %d connections within a minute, and the node's other ports for %s are kept for others; "+
		"reuse connections, without DisableKeepAlives or Request.Close", l.byOwner[owner], address)
}

// wouldHoldPort reports whether a plain close of the connection now would keep its port from other calls.
func (l *portLedger) wouldHoldPort(conn *net.TCPConn) bool {
	if l.reuse == "1" || l.reuse == "2" && conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		return false
	}
	established := false // otherwise the host has closed first
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if the connection is closed
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			established = err == nil && info.State == unix.BPF_TCP_ESTABLISHED
		})
	}
	return established
}
