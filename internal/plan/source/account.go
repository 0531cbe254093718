package source

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"
)

const (
	// A fetch with less than this share of the image on offer has caught up with its parents.
	caughtUp = 0.03
	// namedParents is how many an account names.
	namedParents = 4
)

// An account is where a fetch's chunks came from, and where its time went.
type account struct {
	began        time.Duration
	half, mostly time.Duration  // until it had so much of the image; mostly is nine tenths
	from         map[string]int // chunks
	dials        int

	// What held it back: the chunks were at peers, only at sources, or at no parent.
	forPeers, forSources, forUpstream time.Duration
}

// charge puts a tick down to wherever most of the chunks that are on offer wait.
func (m *Machine) charge(tick time.Duration) {
	a, atPeers, atSources := &m.account, 0, 0
	for i, have := range m.have {
		var peers, sources uint64
		for _, c := range m.conns {
			if c.serving() && c.peer {
				peers |= c.has[i]
			} else if c.serving() {
				sources |= c.has[i]
			}
		}
		atPeers, atSources = atPeers+bits.OnesCount64(peers&^have), atSources+bits.OnesCount64(sources&^peers&^have)
	}
	switch onOffer := atPeers + atSources; {
	case onOffer < m.missing/2 && float64(onOffer) < caughtUp*float64(m.config.Chunks):
		a.forUpstream += tick
	case atPeers > atSources:
		a.forPeers += tick
	default:
		a.forSources += tick
	}
	if 2*m.missing > m.config.Chunks {
		a.half = m.now - a.began
	}
	if 10*m.missing > m.config.Chunks {
		a.mostly = m.now - a.began
	}
}

// Account says, for people, who fed the fetch and what it waited for.
func (m *Machine) Account() string {
	a := &m.account
	parents := slices.SortedFunc(maps.Keys(a.from), func(p, q string) int { return cmp.Or(a.from[q]-a.from[p], cmp.Compare(p, q)) })
	received := 0
	for _, chunks := range a.from {
		received += chunks
	}
	var shares []string
	for _, p := range parents[:min(len(parents), namedParents)] {
		shares = append(shares, fmt.Sprintf("%s %d%%", p, 100*a.from[p]/m.config.Chunks))
	}
	took := m.now - a.began
	return fmt.Sprintf("half in %.2f s, 90%% in %.2f, all in %.2f; waited %.2f for peers to send, %.2f for sources to send, %.2f for either to have more, %.2f for a core; from %s (%d parents, %d dials, %d%% in all)",
		a.half.Seconds(), a.mostly.Seconds(), took.Seconds(), a.forPeers.Seconds(), a.forSources.Seconds(), a.forUpstream.Seconds(), (took - m.awake).Seconds(),
		strings.Join(shares, ", "), len(parents), a.dials, 100*received/m.config.Chunks)
}
