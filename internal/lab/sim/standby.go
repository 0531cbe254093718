package sim

import (
	"slices"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/standby"
)

// The behaviour in this file mirrors the standby parts of packages node and depot.
// Overwriting an image costs the same here as filling a blank.

// standbyPace is the most bytes of image that a standby copy takes in a second.
const standbyPace = 100e6

func (n *node) standbyLimit() float64 { return float64(policy.StandbyMB(n.Scenario.Fleet) << 20) }

// standbyBytes is what planners may fill with images.
func (n *node) standbyBytes() int64 {
	if n.Standby != policy.StandbyOn || n.Policy.Staged {
		return 0
	}
	return int64(n.standbyLimit())
}

func (d *deployment) filling() bool {
	img := d.image(d.newest)
	return img != nil && img.standby && !img.whole
}

func (d *deployment) keeps() bool {
	return d.standbyBytes() == 0 || d.use.Kept(d.age(), d.fn.record.Staged > 0, d.newest.memoryBytes > d.standbyLimit())
}

func (d *deployment) obeyStandby(order plan.Order) {
	d.use.Worth = float64(order.Worth)
	if order.Instances > 0 {
		d.use.Demanded(d.age())
	}
	d.obeyCache(order.Cache)
	if order.StopStandby {
		d.stopCaching()
	}
	switch fetch := order.Standby; {
	case order.StopStandby && d.filling():
		d.image(d.newest).discard()
	case fetch != nil && fetch.Snapshot == d.newest.id && d.image(d.newest) == nil:
		if !d.fitStandby(d.newest.memoryBytes, d) || d.begin(d.newest, fetch.Feed, true) != nil {
			d.use.Decline(d.age())
		}
		d.syncImages()
	}
}

func (n *node) stopStandby() {
	n.stopCaching()
	for _, d := range n.deployments {
		if d.filling() {
			d.image(d.newest).discard()
		}
	}
}

// standbyImages returns those that count against the limit, the least wanted first.
func (n *node) standbyImages() (images []*image, bytes float64) {
	for _, img := range n.images {
		if d := n.deployments[img.snapshot.fn.index]; (img.idle() || img.standby && !img.whole) && !d.keeps() && img.snapshot != d.predecessor() {
			images, bytes = append(images, img), bytes+img.snapshot.memoryBytes
		}
	}
	slices.SortStableFunc(images, func(a, b *image) int { return n.compareUse(b, n.deployments[a.snapshot.fn.index]) })
	return images, bytes
}

// compareUse is negative if the image is more wanted than the function's.
func (n *node) compareUse(img *image, d *deployment) int {
	return standby.Compare(n.age(), &n.deployments[img.snapshot.fn.index].use, &d.use)
}

// fitStandby gives up images until that many more bytes fit the limit. If they are
// for a function, it gives up none that is more wanted, and may report false.
func (n *node) fitStandby(more float64, d *deployment) bool {
	images, bytes := n.standbyImages()
	count := 0
	for ; bytes+more > n.standbyLimit() && count < len(images) && (d == nil || n.compareUse(images[count], d) > 0); count++ {
		bytes -= images[count].snapshot.memoryBytes
	}
	if d != nil && bytes+more > n.standbyLimit() {
		return false
	}
	for _, img := range images[:count] {
		img.discard()
	}
	return true
}
