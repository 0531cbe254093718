package sim

import "time"

// This file mirrors depot's patch.go. A patch's journey is only a delay here, and never fails.

// patchTrips is the round trips of a handshake and of slow start.
const patchTrips = 8

// makePatch gives a new snapshot a patch from the published one, if the scenario leaves enough of the data as it was.
func (s *snapshot) makePatch() {
	f := s.fn
	changed, partly := f.world.Scenario.Changes(f.Name)[uint64(s.version)]
	if share := f.costs.PatchShare + float64(changed)/1e6; partly && share < 0.9 {
		s.base, s.patchBytes = f.published, share*s.wireBytes
	}
}

// patch fills the image from its base, on one core.
func (img *image) patch() {
	n, s := img.node, img.snapshot
	store := n.named[s.storedOn[0]]
	s.intoNode[n.index] += s.patchBytes
	work := time.Duration(s.memoryBytes / 1e6 / float64(s.runs) * float64(n.Costs.PatchMB))
	var next func()
	next = func() {
		if img.lost || img.whole {
			return
		}
		img.add(img.count)
		img.progressed()
		n.after(work+n.compute(n.machine, work, 1), next)
	}
	n.after(patchTrips*n.roundTrip(store)+seconds(n.copyTime(s).Seconds()*s.patchBytes/s.wireBytes), next)
}
