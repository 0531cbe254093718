package pool

import "time"

const (
	// A pool of more than smallPool instances has most of an instance in its headroom.
	smallPool = 2
	// A pool is still growing for so long after a fork.
	growthLasts = 500 * time.Millisecond
)

// KeepsSpare says whether a pool's next clone is worth restoring ahead, to wait frozen. That costs as much as an
// instance. So it is only for a function that runs, here or elsewhere, and a pool that is growing or has little headroom.
func KeepsSpare(ready, starting int, runsInFleet bool, sinceFork time.Duration) bool {
	return (ready > 0 || runsInFleet) && (ready+starting <= smallPool || sinceFork < growthLasts)
}
