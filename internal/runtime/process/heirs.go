package process

import (
	"slices"
	"sync"
	"time"
)

// heirs finds the processes of a parent that speak on a connection which a fork has left to several. The kernel
// does not say who sent a message. But while the relay holds it back, its sender waits for the answer.
type heirs struct {
	mu       sync.Mutex // guards all
	parent   *instance
	pids     []int            // when held was made
	held     []heldConnection // a new connection is shared only by a new process
	speakers []heldConnection
	spent    time.Duration
}

const (
	// heirsTime is how long all of a parent's messages may be held back, and senderTime how long one may.
	heirsTime, senderTime = 2 * time.Second, 50 * time.Millisecond
	senderPeriod          = 200 * time.Microsecond
)

func (h *heirs) watch(parent *instance) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.parent = parent
}

// look is called before a message from one of the parent's ports is passed on.
func (h *heirs) look(port int) {
	until := time.Now().Add(senderTime)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.parent == nil || h.spent > heirsTime {
		return
	}
	cell, began := h.parent.cell, time.Now()
	defer func() { h.spent += time.Since(began) }()
	if pids := cell.PIDs(); !slices.Equal(pids, h.pids) {
		h.pids, h.held = pids, heldConnections(cell, h.parent.calls.Routes())
	}
	holders := slices.DeleteFunc(slices.Clone(h.held), func(c heldConnection) bool { return c.port != port })
	if !slices.ContainsFunc(holders, func(c heldConnection) bool { return c.PID != holders[0].PID }) {
		return
	}
	forkedFrom := map[int]int{}
	for _, c := range holders {
		if parent := cell.Process(c.PID).Parent; slices.ContainsFunc(holders, func(other heldConnection) bool { return other.PID == parent }) {
			forkedFrom[c.PID] = parent
		}
	}
	for ; ; time.Sleep(senderPeriod) {
		var found, more bool
		for _, c := range holders {
			waits, running := cell.Awaits(c.Descriptor, c.socket, forkedFrom[c.PID])
			if found, more = found || waits, more || running; waits && !slices.ContainsFunc(h.speakers, c.isSame) {
				h.speakers = append(h.speakers, c)
			}
		}
		if found || !more || time.Now().After(until) {
			return
		}
	}
}

func (c heldConnection) isSame(other heldConnection) bool {
	return c.PID == other.PID && c.socket == other.socket
}

func (h *heirs) spoke(c heldConnection) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.speakers, c.isSame)
}
