package connlimit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/catalog/catalogtest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

const db = "db.example.com:5432"

func start(t *testing.T, count int) []catalogtest.Node {
	var members []catalog.Member
	for i := range count {
		members = append(members, catalog.Member{Name: fmt.Sprint("n", i), Site: "a"})
	}
	return catalogtest.Start(t, members...)
}

func take(t *testing.T, l *Limiter, limit, count int) (releases []func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range count {
		release, err := l.Acquire(ctx, db, limit)
		if err != nil {
			t.Fatal(err)
		}
		releases = append(releases, release)
	}
	return releases
}

// expectFull waits until etcd has been heard to refuse.
func expectFull(t *testing.T, l *Limiter, limit int) {
	t.Helper()
	for wait := 2 * linger; ; wait *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		_, err := l.Acquire(ctx, db, limit)
		if cancel(); errors.Is(err, ErrFull) {
			return
		} else if err == nil || wait > time.Minute {
			t.Fatalf("one more than the limit of %d gave %v", limit, err)
		}
	}
}

func TestThousandsOfClientsShareTheLimit(t *testing.T) {
	t.Parallel()
	const limit, nodes, clients = 100, 6, 3000
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var open atomic.Int32
	var all sync.WaitGroup
	fleet := start(t, nodes+1)
	for i, node := range fleet[1:] {
		l, random := New(t.Context(), node.Catalog), rand.New(rand.NewPCG(1, uint64(i)))
		for range clients / nodes {
			after, holds := time.Duration(random.IntN(1500))*time.Millisecond, time.Duration(random.IntN(50))*time.Millisecond
			all.Go(func() {
				time.Sleep(after)
				release, err := l.Acquire(ctx, db, limit)
				if err != nil {
					t.Error(err)
					return
				}
				if now := open.Add(1); now > limit {
					t.Errorf("%d connections are open", now)
				}
				time.Sleep(holds)
				open.Add(-1)
				release()
			})
		}
	}
	all.Wait()
	take(t, New(t.Context(), fleet[0].Catalog), limit, limit) // so the others have returned theirs
}

func TestPermitsOutlastTheirNodeUntilItRestartsOrIsRemoved(t *testing.T) {
	t.Parallel()
	fleet := start(t, 3)
	for _, node := range fleet[1:] {
		life, die := context.WithCancel(t.Context())
		take(t, New(life, node.Catalog), 4, 2)
		die()
	}
	l := New(t.Context(), fleet[0].Catalog)
	expectFull(t, l, 4)
	New(t.Context(), fleet[1].Catalog)
	take(t, l, 4, 2)
	expectFull(t, l, 4)
	if err := fleet[0].RemoveNode(t.Context(), catalog.Command{}, "n2"); err != nil {
		t.Fatal(err)
	}
	take(t, l, 4, 2)
	expectFull(t, l, 4)
}

func TestLoweredLimitHoldsAsConnectionsClose(t *testing.T) {
	t.Parallel()
	l := New(t.Context(), start(t, 1)[0].Catalog)
	releases := take(t, l, 50, 4)
	releases[0]()
	expectFull(t, l, 3)
	releases[1]()
	take(t, l, 3, 1)
	expectFull(t, l, 3)
}

func TestLoweredLimitCountsWhatOtherNodesOpenedBefore(t *testing.T) {
	t.Parallel()
	fleet := start(t, 2)
	early, late := New(t.Context(), fleet[0].Catalog), New(t.Context(), fleet[1].Catalog)
	releases := take(t, early, 1000, 7)
	release := take(t, late, 10, 3)[0]
	expectFull(t, late, 10)
	releases[0]()
	take(t, late, 10, 1)
	release()
	take(t, early, 10, 1)
	expectFull(t, early, 10)
}

func TestWithoutEtcdANodeUsesWhatItHolds(t *testing.T) {
	t.Parallel()
	fleet := start(t, 2)
	l := New(t.Context(), fleet[1].Catalog)
	release := take(t, l, 10, 1)[0]
	fleet[0].Close()
	release()
	time.Sleep(3 * linger)
	take(t, l, 10, 1)
	ctx, cancel := context.WithTimeout(t.Context(), linger)
	defer cancel()
	if _, err := l.Acquire(ctx, db, 10); err == nil || errors.Is(err, ErrFull) {
		t.Errorf("a second connection gave %v", err)
	}
}

func TestClosingReturnsThePermits(t *testing.T) {
	t.Parallel()
	fleet := start(t, 2)
	leaving := New(t.Context(), fleet[1].Catalog)
	for _, release := range take(t, leaving, 2, 2) {
		release()
	}
	leaving.Close()
	take(t, New(t.Context(), fleet[0].Catalog), 2, 2)
}

func TestLowestLimitOfAnyFunctionHolds(t *testing.T) {
	t.Parallel()
	node := start(t, 1)[0]
	fn := manifest.NewCloned("frugal")
	fn.Runtime, fn.Command, fn.Port, fn.Ready = manifest.RuntimeProcess, []string{"server"}, 8080, "/"
	fn.AllowHosts, fn.ConnectionLimits = []string{db}, map[string]int{db: 2}
	sealed, err := snapshot.Seal(t.Context(), snapshot.Contents{Runtime: fn.Runtime})
	if err == nil {
		_, err = node.PublishSince(t.Context(), 0, fn, sealed.Manifest(), []string{"n0", "n1"}, catalog.Rollout{})
	}
	if err != nil {
		t.Fatal(err)
	}
	l := New(t.Context(), node.Catalog)
	take(t, l, 12, 2)
	expectFull(t, l, 12)
}
