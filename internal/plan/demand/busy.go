package demand

import (
	"time"

	"github.com/forktree/forktree/internal/plan/pool"
)

// Busy is how many instances will be busy after the time ahead, at the given rate. For quick requests
// that is the rate times their service time. But the service time is of those that have ended, and slow ones stay
// open long after their rate has gone. So claimed, which the open slow ones need now, counts too.
//
// Nor can a moment's rate be trusted for requests that outlast the time ahead: one arrival would
// pass for dozens. Those are counted from the open ones, which may double meanwhile.
func Busy(rate float64, service, ahead time.Duration, open, claimed float64) float64 {
	busy := rate * service.Seconds()
	switch {
	case service <= pool.SlowRequest:
		return busy + claimed
	case service > ahead:
		busy = min(busy, open+min(open, rate*ahead.Seconds()))
	}
	return max(busy, claimed)
}
