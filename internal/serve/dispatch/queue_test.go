package dispatch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan/instances"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// The clock is the test's. The fork gets no further than its image, and the test admits it.
func TestTimeSpentWithNoInstanceIsNotQuotedAsAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long, short = 3 * time.Second, 100 * time.Millisecond
		p := New(&Node{
			Room: NewRoom(1), Automatic: true, Changed: func(string) {}, Log: func(event.Event) {},
			Acquire: func(snapshot.ID) (*image.Image, func(), bool) { <-t.Context().Done(); return nil, nil, false },
		}, "checkout")
		defer p.Close()
		p.SetSource(snapshot.ID{}, &Source{Function: manifest.NewCloned("checkout"), Whole: true})
		for range 3 {
			go p.acquire(t.Context(), nil, time.Now().Add(time.Minute))
		}
		defer time.Sleep(time.Minute) // for those to give up
		wait := func() time.Duration { wait, _ := p.Outlook(); return wait }

		time.Sleep(long)
		p.SetRights([]quota.Parcel{{Count: 1}})
		if got := wait(); got > short {
			t.Errorf("as the first instance starts, the wait is %v", got)
		}
		time.Sleep(long)
		p.admit(instanceOf(p.rules.All()[0]), time.Millisecond, true)
		if got := wait(); got > short {
			t.Errorf("once it is ready, the wait is %v", got)
		}
		time.Sleep(long)
		if got := wait(); got != long {
			t.Errorf("behind a request that has held it for %v, the wait is %v", long, got)
		}
	})
}

// atRest is what a pool counts while no request is open.
var atRest instances.Counts
