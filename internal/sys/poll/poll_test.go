package poll

import (
	"context"
	"testing"
	"time"
)

func TestSleepIsFalseOnceTheContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if Closed(ctx.Done()) || !Sleep(ctx, time.Millisecond) {
		t.Fatal("a live context counts as ended")
	}
	cancel()
	for range 100 { // select takes either of two cases that are ready
		if !Closed(ctx.Done()) || Sleep(ctx, 0) || Sleep(ctx, time.Hour) {
			t.Fatal("an ended context counts as live")
		}
	}
}
