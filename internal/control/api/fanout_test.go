package api

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestOnlyALargeFleetIsPolledLessOftenThanACommandAsks(t *testing.T) {
	for members, want := range map[int]int{200: 100, 4000: 7, 20000: 4} {
		synctest.Test(t, func(t *testing.T) {
			s, polls := &Server{polls: rate.NewLimiter(polledNodes, pollBurst)}, 0
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
				s.awaitPoll(t.Context(), members)
				polls++
			}
			if polls != want {
				t.Errorf("%d members were polled %d times, want %d", members, polls, want)
			}
		})
	}
}
