package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// The behaviour in this file mirrors the standby parts of package depot.
// Overwriting an image costs the same here as filling a blank.

// standbyPace is the most bytes of image that a standby copy takes in a second.
const standbyPace = 100e6

// firstCloneWait is how long a demanded image that is whole stays in use for a clone that has not started yet.
const firstCloneWait = 2 * time.Second

var errStandbyFull = errors.New("the standby memory is full of images that are wanted more")

func (w *world) fillsStandby() bool { return w.Standby == policy.StandbyOn && !w.Policy.Staged }

func (n *node) standbyLimit() float64 { return float64(policy.StandbyMB(n.Scenario.Fleet) << 20) }

// rank is lower for an image that is wanted more.
func (n *node) rank(s *snapshot) int {
	if at := slices.IndexFunc(n.preferences, func(p rules.Preference) bool { return p.Snapshot == s.id }); at >= 0 {
		return at
	}
	return len(n.preferences)
}

func (n *node) keeps(s *snapshot) bool {
	at := n.rank(s)
	return at < len(n.preferences) && n.preferences[at].Kept
}

// standbyImages returns those that count against the limit.
func (n *node) standbyImages() (images []*image, bytes float64) {
	for _, img := range n.images {
		if (img.idle() || !img.whole && !img.purpose.Awaited()) && n.now >= img.awaitedUntil && !n.keeps(img.snapshot) {
			images, bytes = append(images, img), bytes+img.snapshot.memoryBytes
		}
	}
	return images, bytes
}

// fitStandby gives up images until that many more bytes fit the limit. If they are
// for a snapshot, it gives up none that is more wanted, and may report false.
func (n *node) fitStandby(more float64, s *snapshot) bool {
	images, bytes := n.standbyImages()
	if bytes+more <= n.standbyLimit() {
		return true
	}
	slices.SortStableFunc(images, func(a, b *image) int { return n.rank(b.snapshot) - n.rank(a.snapshot) })
	count := 0
	for ; bytes+more > n.standbyLimit() && count < len(images) && (s == nil || n.rank(images[count].snapshot) > n.rank(s)); count++ {
		bytes -= images[count].snapshot.memoryBytes
	}
	if s != nil && bytes+more > n.standbyLimit() {
		return false
	}
	for _, img := range images[:count] {
		img.discard()
	}
	return true
}
