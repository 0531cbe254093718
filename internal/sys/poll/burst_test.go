package poll

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBurstEndsAPauseAfterItsLastEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b Burst
		began := time.Now()
		b.AwaitEnd(nil, time.Second)
		b.Extend()
		time.AfterFunc(900*time.Millisecond, b.Extend)
		if b.AwaitEnd(nil, time.Second); time.Since(began) != 1900*time.Millisecond {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}
