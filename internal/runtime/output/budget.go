package output

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// What one instance may print. It can save up for burstSeconds.
	maxLinesPerSecond, maxBytesPerSecond = 2000, 1 << 20
	burstSeconds                         = 2
)

// A budget decides which lines are kept.
type budget struct{ lines, bytes *rate.Limiter }

func newBudget() budget {
	return budget{
		lines: rate.NewLimiter(maxLinesPerSecond, burstSeconds*maxLinesPerSecond),
		bytes: rate.NewLimiter(maxBytesPerSecond, burstSeconds*maxBytesPerSecond),
	}
}

func (b budget) allows(now time.Time, length int) bool {
	return b.lines.TokensAt(now) >= 1 && b.bytes.AllowN(now, length) && b.lines.AllowN(now, 1)
}
