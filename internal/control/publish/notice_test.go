package publish

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
)

func TestOtherNodesHaveNoticeOfAReleaseFromItsWarmUpUntilItIsPublished(t *testing.T) {
	t.Parallel()
	f := newPatientFleet(t, "a1", "b1")
	base, fn := f["a1"].deploy(t).Snapshot.ID(), manifest.NewCloned("shop")
	noticed := func(want bool) func() error {
		return func() error {
			view := f["b1"].config.Catalog.View()
			if n := view.Notices["shop"]; n.Base != base || !n.Until.After(time.Now()) || view.StillToSucceed("shop") != want {
				return errors.New("the other node's notice is not as it should be")
			}
			return nil
		}
	}
	c, err := f["a1"].capture(t.Context(), fn, catalog.Rollout{}, nil, func(runtime.Progress) (snapshot.Contents, io.Closer, error) {
		eventually(t, noticed(true))
		heap := []byte("new prices")
		return snapshot.Contents{Runtime: manifest.RuntimeWasm, Memory: io.NewSectionReader(bytes.NewReader(heap), 0, int64(len(heap)))}, io.NopCloser(nil), nil
	})
	must(t, err)
	_, err = f["a1"].release(t.Context(), fn, c, catalog.Rollout{}, nil)
	must(t, err)
	eventually(t, noticed(false))
}

func TestRenewalBeginsOnceThePeakIsOver(t *testing.T) {
	t.Parallel()
	m := newPatientFleet(t, "a1", "b1")["a1"]
	fn := manifest.NewCloned("shop")
	fn.Clone.MaxAge, fn.Start = 10*time.Hour, manifest.Start{At: time.Now(), Node: "a1"}
	_, err := m.publish(t.Context(), fn, captured{snapshot: m.save(t)}, catalog.Rollout{}, nil)
	must(t, err)

	var asked, over atomic.Bool
	var looks atomic.Int32
	m.config.Runtime, m.config.Now = starter{asked: &asked}, func() time.Time { return time.Now().Add(6 * time.Hour) }
	m.config.AtPeak = func() bool { looks.Add(1); return !over.Load() }
	m.run(t)
	until := func(what string, holds func() bool) {
		eventually(t, func() error {
			if !holds() {
				return errors.New(what)
			}
			return nil
		})
	}
	if until("no renewal is due", func() bool { return looks.Load() > 3 }); asked.Load() {
		t.Fatal("it began at the peak")
	}
	over.Store(true)
	until("it has not begun", asked.Load)
}
