package check

import (
	"testing"
	"time"
)

func TestSettingTheClockDoesNotMisdateACopy(t *testing.T) {
	const ms = time.Millisecond
	zero := time.Unix(1e9, 0)
	// The scans are at 0 and 50 ms. Each offset is of the wall clock.
	for _, c := range []struct {
		name                               string
		stored, first, stamp, second, want time.Duration
	}{
		{"never set", 20 * ms, 0, 0, 0, 20 * ms},
		{"set long before", 20 * ms, time.Hour, time.Hour, time.Hour, 20 * ms},
		{"ahead, then stored", 20 * ms, 0, time.Hour, time.Hour, 20 * ms},
		{"stored, then ahead", 20 * ms, 0, 0, time.Hour, 20 * ms},
		{"back, then stored", 20 * ms, 0, -time.Hour, -time.Hour, 20 * ms},
		{"stored, then back", 20 * ms, 0, 0, -time.Hour, 20 * ms},
		{"stored, then a little ahead", 20 * ms, 0, 0, 15 * ms, 20 * ms},
		{"set twice", 20 * ms, 0, -time.Hour, time.Hour, 50 * ms},
		{"stamped long before it could be seen", -time.Second, 0, 0, 0, 0},
	} {
		before, after := moment{zero, zero.Add(c.first)}, moment{zero.Add(50 * ms), zero.Add(50*ms + c.second)}
		if got := dateBetween(zero.Add(c.stored+c.stamp), before, after).Sub(zero); got != c.want {
			t.Errorf("%s: dated %v, want %v", c.name, got, c.want)
		}
	}
	if got := dateBetween(zero.Add(time.Hour), moment{}, moment{zero, zero}); !got.Equal(zero) {
		t.Errorf("a copy that the first scan found is dated %v after it", got.Sub(zero))
	}
}
