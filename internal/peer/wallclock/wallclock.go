// Package wallclock tells the time of day that most members agree on, so that one
// wrong clock neither misses a scheduled window nor ends a hold. No promise about
// the quota or about answers rests on it.
package wallclock

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/sys/poll"
)

// On Protocol a node sends its own clock's Unix milliseconds, as eight bytes.
const Protocol = "clock/1"

const (
	// tolerance is how far clocks may differ and still agree.
	tolerance = time.Second
	// sampleSize is how many others are asked, whatever the fleet's size.
	sampleSize = 8
	patience   = time.Second
	// Others are asked this often, and sooner while they overrule the node's own clock or too few answer.
	calmPause, doubtPause = 15 * time.Second, 2 * time.Second
	lookPeriod            = 200 * time.Millisecond
)

// Serve serves Protocol.
func Serve(conn net.Conn, _ string) {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	binary.Write(conn, binary.BigEndian, time.Now().UnixMilli()) // the asker notices a failure
}

// A Clock carries the agreed time on by the monotonic clock, so a jump of the node's
// own moves it only once others confirm the jump. The zero value is the node's own clock.
type Clock struct {
	mu     sync.Mutex
	agreed time.Time // with no monotonic reading
	at     time.Time // when it was that time

	confirmed bool // most members have once agreed; only compare writes it
}

// Error is how far the node's own clock is ahead, or 0 if it agrees.
func (c *Clock) Error() time.Duration { return c.errorAt(time.Now()) }

// Now returns the agreed time.
func (c *Clock) Now() time.Time {
	own := time.Now()
	return own.Add(-c.errorAt(own)).Round(0)
}

// Confirmed returns the agreed time, or zero if most members have not agreed on one since the node started.
func (c *Clock) Confirmed() time.Time {
	c.mu.Lock()
	confirmed := c.confirmed
	c.mu.Unlock()
	if !confirmed {
		return time.Time{}
	}
	return c.Now()
}

func (c *Clock) errorAt(own time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at.IsZero() {
		return 0
	}
	if ahead := own.Sub(c.agreed.Add(own.Sub(c.at))); ahead.Abs() > tolerance {
		return ahead
	}
	return 0
}

func (c *Clock) set(own time.Time, ahead time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.agreed, c.at = own.Round(0).Add(-ahead), own
}

// Config connects a Clock to its node.
type Config struct {
	Others func() []string
	Dial   func(ctx context.Context, node string) (net.Conn, error)
	Log    *slog.Logger
}

// Follow compares clocks once, which takes a second at most, and then goes on
// doing so in the background until ctx ends.
func (c *Clock) Follow(ctx context.Context, config Config) {
	decided, comparedAt := c.compare(ctx, config), time.Now()
	go func() {
		for wrong := false; poll.Sleep(ctx, lookPeriod); {
			pause := calmPause
			if !decided || c.Error() != 0 {
				pause = doubtPause
			}
			if time.Since(comparedAt) < pause {
				continue
			}
			decided, comparedAt = c.compare(ctx, config), time.Now()
			ahead := c.Error()
			if decided && ahead != 0 && !wrong {
				config.Log.Warn("this machine's clock differs from most others', so windows and holds go by theirs", "ahead", ahead.Round(time.Second))
			}
			wrong = ahead != 0 && (wrong || decided)
		}
	}()
}

// compare reports whether enough members answered.
func (c *Clock) compare(ctx context.Context, config Config) (decided bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	others := config.Others()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), sampleSize)]
	began := time.Now()
	var believed time.Duration // a time that nobody has confirmed yields to a correction of the own clock
	if c.confirmed {
		believed = c.errorAt(began)
	}

	// Each answer is how far the node's own clock was ahead of another when it began.
	answers := make(chan *time.Duration, len(others))
	for _, node := range others {
		go func() {
			theirs, err := ask(ctx, config, node)
			if took := time.Since(began); err == nil && took <= patience {
				answers <- new(began.Sub(theirs.Add(-took)))
			} else {
				answers <- nil
			}
		}()
	}
	differences := []time.Duration{0}
	ahead, decided := settle(believed, differences, 1+len(others))
	for range others {
		if decided && ahead == 0 && believed == 0 {
			break // most have confirmed the node's own clock
		}
		if difference := <-answers; difference != nil {
			differences = append(differences, *difference)
			ahead, decided = settle(believed, differences, 1+len(others))
		}
	}
	c.set(began, ahead)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.confirmed = c.confirmed || decided
	return decided
}

func ask(ctx context.Context, config Config, node string) (time.Time, error) {
	conn, err := config.Dial(ctx, node)
	if err != nil {
		return time.Time{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var milliseconds int64
	err = binary.Read(conn, binary.BigEndian, &milliseconds)
	return time.UnixMilli(milliseconds), err
}

// settle moves a belief about the own clock's error only as far as more than half
// of the clocks that were asked demand. The own clock is one of them.
func settle(believed time.Duration, differences []time.Duration, asked int) (ahead time.Duration, decided bool) {
	if len(differences) <= asked/2 {
		return believed, false
	}
	sorted := slices.Sorted(slices.Values(differences))
	atLeast, atMost := sorted[len(sorted)-1-asked/2], sorted[asked/2]
	if ahead = min(max(believed, atLeast), atMost); ahead.Abs() <= tolerance {
		ahead = 0
	}
	// A belief that is only not refuted could still be changed by those that have not answered.
	agreeing := 0
	for _, difference := range differences {
		if (difference - ahead).Abs() <= tolerance {
			agreeing++
		}
	}
	return ahead, agreeing > asked/2
}
