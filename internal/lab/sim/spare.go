package sim

import (
	"time"
)

// A spare is a pool's next clone, restored ahead. Unlike a real one, it is gone as soon as it is given up.
type spare struct {
	image            *image
	madeAt, frozenAt time.Duration
}

func (d *deployment) tendSpare() {
	if !d.fn.costs.Servers || !d.fillsStandby() {
		return
	}
	var img *image
	if d.core.WantsSpare() {
		img = d.imageOf(d.core.Source().Snapshot)
	}
	if d.spare != nil && d.spare.image != img {
		d.dropSpare()
	}
	if d.spare == nil && img != nil && d.spares < d.room.Free {
		d.spare = &spare{img, d.now, d.now + d.cloneTime() - d.fn.costs.Wake}
		d.spares++
		d.countProcess(1)
	}
}

func (d *deployment) dropSpare() {
	if d.spare != nil {
		d.spare = nil
		d.spares--
		d.countProcess(-1)
	}
}

// wakeSpare is for an instance that has just taken its room, and is not counted yet. It returns
// the time until that can run its sample, or 0 if there is no spare of its image, and the time that was saved.
func (d *deployment) wakeSpare(img *image) (wait, saved time.Duration) {
	s := d.spare
	d.dropSpare()
	for i := 0; d.spares > max(d.room.Free, 0); i++ {
		d.deployments[i].dropSpare()
	}
	if s == nil || s.image != img {
		return 0, 0
	}
	return max(0, s.frozenAt-d.now) + d.fn.costs.Wake + d.compute(d.machine, 0, forkWakes), min(d.now, s.frozenAt) - s.madeAt
}
