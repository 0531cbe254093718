package wallclock

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestOnlyMostClocksMoveTheTime(t *testing.T) {
	const h = time.Hour
	for name, c := range map[string]struct {
		believed    time.Duration
		differences []time.Duration
		asked       int
		want        time.Duration
	}{
		"alone":                           {h, []time.Duration{0}, 1, 0},
		"two that differ":                 {0, []time.Duration{0, h}, 2, 0},
		"two, and this one has jumped":    {h, []time.Duration{0, h}, 2, h},
		"another is wrong":                {0, []time.Duration{0, 0, h}, 3, 0},
		"this one is wrong":               {0, []time.Duration{0, -h, -h}, 3, -h},
		"all have jumped":                 {h, []time.Duration{0, 0, 0}, 3, 0},
		"too few answer":                  {h, []time.Duration{0, 0}, 5, h},
		"two wrong ones of five":          {0, []time.Duration{0, h, h}, 5, 0},
		"wrong, with two of six silent":   {h, []time.Duration{0, h, h, h}, 6, h},
		"differences within the patience": {0, []time.Duration{0, tolerance, tolerance}, 3, 0},
	} {
		if got, _ := settle(c.believed, c.differences, c.asked); got != c.want {
			t.Errorf("%s: the own clock is taken to be %v ahead, not %v", name, got, c.want)
		}
	}
}

// A machine that boots with a wrong clock is often put right a moment later.
func TestJumpIsResistedOnlyByATimeThatWasConfirmed(t *testing.T) {
	alone := Config{Others: func() []string { return nil }}
	unanswered := Config{
		Others: func() []string { return []string{"down"} },
		Dial:   func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	}
	for want, first := range map[time.Duration]Config{0: unanswered, time.Hour: alone} {
		var c Clock
		c.compare(t.Context(), first)
		c.set(time.Now(), time.Hour) // as if the own clock had jumped
		c.compare(t.Context(), unanswered)
		if got := c.Error().Round(time.Minute); got != want {
			t.Errorf("the own clock is taken to be %v ahead, not %v", got, want)
		}
	}
}
