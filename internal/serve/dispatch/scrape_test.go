package dispatch

import (
	"context"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/runtime"
)

// Scrape hangs, and keeps its worker for ever.
func (s hallServer) Scrape(_ []byte, _ int64, deadline time.Time) ([]byte, error) {
	s.workers <- struct{}{}
	time.Sleep(time.Until(deadline))
	return nil, runtime.ErrTimeout
}

func (h *hall) beginScrape() *instance {
	in := h.pool.readyInstances()[0]
	in.metrics = &ownMetrics{}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		if _, err := h.pool.scrape(ctx, in); err == nil {
			h.t.Error("a scrape that hung has succeeded")
		}
	}()
	time.Sleep(time.Millisecond)
	return in
}

func TestAServerWithAnotherWorkerServesBesideAScrapeThatHangs(t *testing.T) {
	inHall(t, hall{workers: 2}, 1, 1, func(t *testing.T, h *hall) {
		in := h.beginScrape()
		for range 2 {
			if h.get(1, "/").Instance != in.ID {
				t.Error("the server was replaced")
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestNoBuyerWaitsForAServerThatAScrapeHasBlocked(t *testing.T) {
	inHall(t, hall{workers: 1}, 1, 1, func(t *testing.T, h *hall) {
		in, began := h.beginScrape(), time.Now()
		if _, err := h.try(1, "/", nil); err != ErrRecheck || time.Since(began) > directPatience {
			t.Errorf("after %v the request got %v", time.Since(began), err)
		}
		time.Sleep(time.Minute)
		if h.get(1, "/").Instance == in.ID {
			t.Error("the server was not replaced")
		}
	})
}
