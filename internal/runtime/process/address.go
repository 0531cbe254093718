package process

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/egress"
)

// Generators of ids take a machine's number from the low 16 bits of its private address. So those bits are
// ten of the node's number and six of the instance's seat on the node. The second byte has the rest of both.
const (
	lowNodes, lowSeats = 1 << 10, 1 << 6
	allNodes, allSeats = 4 * lowNodes, 32 * lowSeats
)

// parentAddress is on loopback, so that no id is made from it and a socket that is bound to it can be restored.
// With only 127.0.0.1, glibc would take the machine to have no IPv4.
var parentAddress = netip.MustParseAddr("127.0.0.2")

func addressOf(node, seat int) netip.Addr {
	low := node%lowNodes*lowSeats + seat%lowSeats
	high := node%allNodes/lowNodes*(allSeats/lowSeats) + seat/lowSeats
	return netip.AddrFrom4([4]byte{10, byte(128 + high), byte(low >> 8), byte(low)})
}

// seats are those of a node's running servers.
type seats struct {
	mu    sync.Mutex
	taken map[int]string // the function on each
}

// take returns an address that the function is not allowed to call, with low bits that none of its other instances has while there are such.
func (s *seats) take(node int, fn manifest.Function) (_ netip.Addr, leave func(), _ error) {
	routes := egress.Routes(fn.ReachableHosts())
	s.mu.Lock()
	defer s.mu.Unlock()
	var sharers [lowSeats]int
	for seat, function := range s.taken {
		if function == fn.Name {
			sharers[seat%lowSeats]++
		}
	}
	best, first := -1, rand.IntN(allSeats) // for generators that take fewer bits
	for i := 0; i < allSeats && (best < 0 || sharers[best%lowSeats] > 0); i++ {
		seat := (first + i) % allSeats
		_, taken := s.taken[seat]
		called := slices.ContainsFunc(routes, func(r egress.Route) bool { return r.Inside.Addr() == addressOf(node, seat) })
		if !taken && !called && (best < 0 || sharers[seat%lowSeats] < sharers[best%lowSeats]) {
			best = seat
		}
	}
	if best < 0 {
		return netip.Addr{}, nil, fmt.Errorf("this node runs %d servers, and has no address for another", allSeats)
	}
	s.taken[best] = fn.Name
	return addressOf(node, best), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.taken, best)
	}, nil
}

// takeAddress is for a replica or a clone whose cell has just been opened. After an error no process is left.
func (in *instance) takeAddress() (netip.Addr, error) {
	address, leave, err := in.runtime.seats.take(in.runtime.nodeNumber(), in.fn)
	if err == nil {
		in.runtime.spawn(func() {
			<-in.gone
			leave()
		})
		err = in.cell.SetAddress(address)
	}
	if hosts := in.fn.ReachableHosts(); err == nil && len(hosts) > 0 {
		err = in.cell.CallFromOwnAddress(egress.Elsewhere(hosts))
	}
	if err != nil {
		in.end()
		return address, fmt.Errorf("giving the instance an address: %w", err)
	}
	return address, nil
}
