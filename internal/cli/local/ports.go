package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports come in blocks from below Linux's default ephemeral range, so that no
// outgoing connection takes one while its node is down.
const (
	firstPort  = 10240
	blockPorts = 64
	blockCount = (32768 - firstPort) / blockPorts
)

// A PortClaim keeps other clusters off some blocks of ports. It is a set of
// abstract sockets, which leave no file and end with the process. After that a
// detached cluster's own listeners keep its blocks from looking free.
type PortClaim []net.Listener

// ClaimPorts returns count loopback ports on which nothing listens.
func ClaimPorts(count int) ([]int, PortClaim, error) {
	var ports []int
	var claim PortClaim
	for _, block := range rand.Perm(blockCount) {
		base := firstPort + block*blockPorts
		lock, err := net.Listen("unix", fmt.Sprintf("@forktree-ports-%d", base))
		if err != nil {
			continue
		}
		if !blockIsFree(base) {
			lock.Close()
			continue
		}
		claim = append(claim, lock)
		for port := base; port < base+blockPorts; port++ {
			ports = append(ports, port)
		}
		if len(ports) >= count {
			return ports[:count], claim, nil
		}
	}
	claim.Release()
	return nil, nil, errors.New("too few loopback ports are free; start fewer nodes, or stop other local clusters")
}

// blockIsFree connects and does not bind: a process forked meanwhile by
// another goroutine would keep a bound port busy until it execs.
func blockIsFree(base int) bool {
	for port := base; port < base+blockPorts; port++ {
		if conn, err := net.Dial("tcp", loopback(port)); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}

// Release lets other clusters have the ports, once nothing listens on them.
func (c PortClaim) Release() {
	for _, lock := range c {
		lock.Close()
	}
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
