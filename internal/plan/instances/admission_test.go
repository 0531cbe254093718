package instances

import (
	"testing"
	"time"
)

func TestAHeldRequestWakesSeldomAndInTime(t *testing.T) {
	const startBy = time.Second
	held, wakes := time.Duration(0), 0
	for ; held <= startBy; wakes++ {
		held += HoldStep(held, startBy-held)
	}
	if wakes > 60 || held > startBy+time.Millisecond {
		t.Errorf("it woke %d times, the last after %v", wakes, held)
	}
}
