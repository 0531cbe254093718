package demand

import "time"

const (
	// A Backlog remembers this many requests at most, and no more than the instances answer in backlogTime.
	backlogRequests, backlogTime = 30, 2 * time.Second
	// backlogLull is how long instances must have kept up for a Backlog to be forgotten.
	backlogLull = 3 * time.Second
)

// A Backlog is the work that would be queued if no request were refused. It tells whether instances are too few
// on average, where the rate of the moment keeps dipping below what they can carry. Its zero value is ready to use.
type Backlog struct {
	work         float64 // instance-seconds
	at, behindAt time.Duration
}

// Busy takes the instances that the present rate would keep busy and those that run, at every step.
// It returns the whole ones of the former, but more than run for as long as those have not caught up.
func (b *Backlog) Busy(now time.Duration, busy float64, running int, service time.Duration) int {
	excess := busy - float64(running)
	if excess > 0 {
		b.behindAt = now
	}
	most := min(backlogRequests*service.Seconds(), float64(running)*backlogTime.Seconds())
	b.work, b.at = min(max(0, b.work+excess*(now-b.at).Seconds()), most), now
	if now > b.behindAt+backlogLull {
		b.work = 0
	}
	if b.work > 0 || excess > 0 {
		return max(int(busy), running+1)
	}
	return int(busy)
}
