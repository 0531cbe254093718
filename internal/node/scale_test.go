package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
)

func TestLastScaleRequestIsRecordedAfterAnOutageOfAnyLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s scaleOuts
		earlier, last := catalog.ScaleOut{Function: "shop", Order: 1}, catalog.ScaleOut{Function: "shop", Order: 2}
		s.noteOrder(last)
		s.noteOrder(earlier)
		back := time.Now().Add(time.Hour)
		write := func(ctx context.Context) error {
			select {
			case <-time.After(time.Until(back)):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if s.persist(earlier, write) == nil {
			t.Error("a request that was replaced waited for the whole outage")
		}
		if err := s.persist(last, write); err != nil {
			t.Errorf("the last request was given up: %v", err)
		}
	})
}
