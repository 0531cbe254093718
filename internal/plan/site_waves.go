package plan

import (
	"math"
	"time"
)

// Where each node has a machine to itself, one more copy brings its own cores and
// slows no other. Where nodes share a machine, copies that start together all end
// late, and starve the requests meanwhile. So there they go a few at a time.
const (
	// CoresPerCopy leaves as much again as a copy takes, at both its ends, to the requests.
	CoresPerCopy = 8
	// WaveLasts is how long copies can hold up others. Any that take longer are
	// waiting for a link and not for a core, or are stuck.
	WaveLasts = time.Second
)

func (n *nodeState) sharesCores() bool { return n.heat.Neighbours > 0 }

// waveSize is the copies that the site's part of its shared machines can take at once.
func (s *survey) waveSize() int {
	cores := 0.0
	for _, n := range s.members {
		if n.sharesCores() {
			cores += n.heat.Cores / float64(1+n.heat.Neighbours)
		}
	}
	return max(1, int(math.Round(cores/CoresPerCopy)))
}

// roomInWave is how many more of the nodes that share cores may start a copy now.
func (s *survey) roomInWave() int {
	receiving := s.total(func(n *surveyed) int { return btoi(n.sharesCores() && n.receiving()) })
	if s.now > s.waveAt+WaveLasts {
		return max(s.waveSize(), receiving)
	}
	return s.waveSize() - receiving
}
