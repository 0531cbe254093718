package link

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

// maxMetered is how many snapshots a meter remembers.
const maxMetered = 64

// A Meter counts the bytes of sealed chunks, by snapshot and peer. The zero
// value is ready to use.
type Meter struct {
	mu     sync.Mutex // guards the fields below
	counts map[snapshot.ID]map[string]*atomic.Int64
	oldest []snapshot.ID
}

func (m *Meter) counter(id snapshot.ID, peer string) *atomic.Int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.counts == nil {
		m.counts = map[snapshot.ID]map[string]*atomic.Int64{}
	}
	if m.counts[id] == nil {
		if m.oldest = append(m.oldest, id); len(m.oldest) > maxMetered {
			delete(m.counts, m.oldest[0])
			m.oldest = slices.Delete(m.oldest, 0, 1)
		}
		m.counts[id] = map[string]*atomic.Int64{}
	}
	if m.counts[id][peer] == nil {
		m.counts[id][peer] = new(atomic.Int64)
	}
	return m.counts[id][peer]
}

// Totals returns the bytes so far, by snapshot and then by peer.
func (m *Meter) Totals() map[snapshot.ID]map[string]int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	totals := make(map[snapshot.ID]map[string]int64, len(m.counts))
	for id, peers := range m.counts {
		totals[id] = make(map[string]int64, len(peers))
		for peer, n := range peers {
			totals[id][peer] = n.Load()
		}
	}
	return totals
}
