package sim

import (
	"time"
)

// A spare is a pool's next clone, restored ahead. Unlike a real one, it is gone as soon as it is given up.
type spare struct {
	image   *image
	madeAt  time.Duration
	restore *restore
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
		d.spare = &spare{img, d.now, d.beginRestore(d.fn.costs.Wake)}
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
// the spare's restore, or nil if there is no spare of its image, and the time that was saved.
func (d *deployment) wakeSpare(img *image) (_ *restore, saved time.Duration) {
	s := d.spare
	d.dropSpare()
	for i := 0; d.spares > max(d.room.Free, 0); i++ {
		d.deployments[i].dropSpare()
	}
	if s == nil || s.image != img {
		return nil, 0
	}
	return s.restore, min(d.now, s.restore.endsAt) - s.madeAt
}
