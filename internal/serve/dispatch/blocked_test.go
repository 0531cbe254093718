package dispatch

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestTheOnlyInstanceServesBuyersThoughAScrapeHasBlockedIt(t *testing.T) {
	bug := testenv.KnownBug(t, "K29")
	var err error
	inHall(t, hall{workers: 1}, 1, 1, func(_ *testing.T, h *hall) {
		h.get(1, "/")
		h.beginScrape()
		_, err = h.try(1, "/", nil)
		time.Sleep(time.Minute) // for the scrape to end
	})
	if err != nil {
		bug.Errorf("a buyer got: %v", err)
	}
}
