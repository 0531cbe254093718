package site

import (
	"cmp"
	"math"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// Where each node has a machine to itself, one more copy brings its own cores, and slows
// no other. Where nodes share a machine, copies that start together all end late, and
// starve the requests meanwhile. There they go in waves, and the first serve while the
// rest follow. journal/decisions/waves.md has the evidence.

// waveSize is how many copies the site's part of its machines can run at the speed of their links.
func (s *survey) waveSize() int {
	link := 0.0 // the best, as busy cores slow a speed test too
	for _, n := range s.members {
		link = max(link, n.Heat.Link)
	}
	perCopy := tuning.SharedCopyCPU * cmp.Or(link, tuning.DefaultLink)
	if s.hold.Instances == 0 {
		perCopy *= 2 // rising demand needs the first copy soonest, and a scale request the last
	}
	copies := 0.0
	for _, n := range s.members {
		if n.Heat.Neighbours == 0 {
			copies++
		} else {
			copies += n.Heat.Cores / float64(1+n.Heat.Neighbours) / perCopy
		}
	}
	size := max(1, int(math.Ceil(copies)))
	if size < len(s.members) && len(s.where((*surveyed).complete)) == 0 {
		return 1 // an import ends after the copies inside other sites, which have more use for the cores
	}
	return size
}

// inWave counts the copies that later ones wait for. One that serves already, or is long overdue, holds up nothing.
func (s *survey) inWave() int {
	return s.total(func(n *surveyed) int {
		p, placed := s.placed[n.Name]
		return btoi(placed && !n.complete() && !n.fast() && s.Now < p.at+tuning.WaveLasts*s.copyTime)
	})
}
