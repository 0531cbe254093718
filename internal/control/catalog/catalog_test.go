package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/peer/identity"
)

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestPublish(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	_, err := a.Publish(ctx, spec(5), newSnapshot(), []string{"a", "a", ""})
	wantError(t, err, ErrTooFewCopies)

	first := a.publish(t, 5)
	again, err := a.Publish(ctx, first.Spec, first.Snapshot, []string{"b", "a"})
	if must(t, err); again.Generation != 1 || a.View().Rights("f") != 5 {
		t.Fatalf("publishing the same again gave %+v and %d rights", again, a.View().Rights("f"))
	}
	must(t, a.SetStored(ctx, "f", first.Snapshot.ID(), twoNodes, []string{"c", "a"}))
	must(t, a.SetStored(ctx, "f", first.Snapshot.ID(), twoNodes, []string{"a", "c"}))
	wantError(t, a.SetStored(ctx, "f", first.Snapshot.ID(), twoNodes, []string{"a", "d"}), ErrConflict)

	second := a.publish(t, 3)
	seen := a.View().Functions["f"]
	if seen.Snapshot.ID() != second.Snapshot.ID() || seen.Minted != 5 ||
		seen.Previous[0].Snapshot != first.Snapshot.ID() || !slices.Equal(seen.Previous[0].Stored, []string{"a", "c"}) {
		t.Fatalf("the view has %+v", seen)
	}
	for range maxPrevious {
		a.publish(t, 3)
	}
	if got := len(a.View().Functions["f"].Previous); got != maxPrevious {
		t.Fatalf("%d previous snapshots are kept", got)
	}

	since, err := a.Begin(ctx)
	must(t, err)
	_, err = a.FenceCopies(ctx)
	must(t, err)
	_, err = a.PublishSince(ctx, since, spec(3), newSnapshot(), twoNodes, Rollout{})
	wantError(t, err, ErrFenced)
}

func TestGive(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	a.publish(t, 10)
	a.publish(t, 8)
	spend, _ := a.parcels()
	for why, err := range map[string]error{
		"the sums differ":       a.Give(ctx, "f", spend, 5, map[string]int{"b": 6}),
		"a share is negative":   a.Give(ctx, "f", spend, 11, map[string]int{"b": -1}),
		"a stranger":            a.Give(ctx, "f", spend, 5, map[string]int{"z": 5}),
		"burns below the quota": a.Give(ctx, "f", spend, 7, map[string]int{Burn: 3}),
		"spends a parcel twice": a.Give(ctx, "f", append(spend, spend...), 20, nil),
	} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("%s: got %v", why, err)
		}
	}
	wantError(t, b.Give(ctx, "f", spend, 10, nil), ErrSpent)

	for range 2 {
		must(t, a.Give(ctx, "f", spend, 3, map[string]int{"b": 5, Burn: 2}))
		if view := a.View(); view.Rights("f") != 3 || view.Functions["f"].Minted != 8 {
			t.Fatalf("the view has %+v", view)
		}
	}
	wantError(t, a.Give(ctx, "f", spend, 10, nil), ErrSpent)
	eventually(t, "b's rights", func() bool { return b.View().Rights("f") == 5 })

	wantError(t, a.RemoveNode(ctx, Command{}, "z"), ErrNotFound)
	must(t, a.RemoveNode(ctx, Command{}, "b"))
	if _, member := a.View().Member("b"); member || a.View().Rights("f") != 8 {
		t.Fatalf("after the removal the view has %+v", a.View())
	}
	eventually(t, "b to stop", func() bool { return errors.Is(b.Err(), ErrRemoved) })
}

func TestReceiptsAreBounded(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	a.publish(t, 1)
	for range receiptsKept + receiptsKept/2 {
		spend, _ := a.parcels()
		must(t, a.Give(patient(t), "f", spend, 1, nil))
	}
	eventually(t, "old receipts to go", func() bool {
		r, err := a.read(patient(t), receiptsPrefix("a"))
		return err == nil && len(r.records[receiptsPrefix("a")]) == receiptsKept
	})
}

// The Give is held in the network until the node has restarted, and has read
// that it owns the rights.
func TestRestartFencesTheEarlierProcess(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a").start()
	old := c.join("a")
	old.publish(t, 4)
	spend, _ := old.parcels()
	heal := c.cut("a", true)
	gave := make(chan error, 1)
	go func() { gave <- old.Give(patient(t), "f", spend, 0, map[string]int{"v0": 4}) }()
	delete(c.addrs, "a") // the new process is outside the partition
	restarted := c.join("a")
	heal()
	wantError(t, <-gave, ErrSuperseded)
	parcels, err := restarted.Ledger(patient(t))
	if must(t, err); len(parcels) != 1 || parcels[0].Node != "a" || restarted.View().Rights("f") != 4 {
		t.Fatalf("the ledger has %+v", parcels)
	}
}

func TestMembership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "b").start()
	a := c.join("a")
	b := c.join("b", a.peers.Addr()) // not a voter's address
	eventually(t, "three members", func() bool { return len(a.View().Members) == 3 })
	before := a.View()
	b.stop()
	c.join("b")
	a.publish(t, 1)
	if after := a.View(); &after.Members[0] != &before.Members[0] {
		t.Fatal("Members was rebuilt though nobody joined or left")
	}
	select {
	case <-before.Stale():
	default:
		t.Fatal("the old view is not stale")
	}

	c.token = identity.NewToken()
	_, err := c.tryJoin("stranger")
	wantError(t, err, identity.ErrStranger)
}

func TestScaleOuts(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	_, err := a.GetScaleOut(ctx, "held")
	wantError(t, err, ErrNotFound)
	must(t, a.PutScaleOut(ctx, ScaleOut{ID: "held", Function: "g"}))
	must(t, a.PutScaleOut(ctx, ScaleOut{ID: "open", Function: "f", Deadline: time.Now().Add(time.Hour)}))

	winners := make([]ScaleResult, 8)
	var settlers sync.WaitGroup
	for i := range winners {
		settlers.Go(func() {
			var err error
			if winners[i], err = a.SettleScaleOut(ctx, "held", ScaleResult{Outcome: OutcomeReady, Ready: i + 1}); err != nil {
				t.Error(err)
			}
		})
	}
	settlers.Wait()
	must(t, a.PutScaleOut(ctx, ScaleOut{ID: "held", Function: "g"}))
	got, err := a.GetScaleOut(ctx, "held")
	if must(t, err); len(slices.Compact(winners)) != 1 || *got.Result != winners[0] {
		t.Fatalf("winners %v, recorded %v", winners, got.Result)
	}

	for i := range 2 * scaleOutsKept {
		must(t, a.PutScaleOut(ctx, ScaleOut{ID: fmt.Sprint(i), Function: "f", Result: &winners[0]}))
	}
	if kept := a.View().ScaleOuts; len(kept) > scaleOutsKept+3 || kept["held"].ID == "" || kept["open"].ID == "" {
		t.Fatalf("kept %v", kept)
	}
}

// A request whose node died may never get a result.
func TestScaleOutsWithNoResultAreBounded(t *testing.T) {
	records := map[string]ScaleOut{}
	for i := range int64(openScaleOutsKept + 2) {
		records[fmt.Sprint(i)] = ScaleOut{ID: fmt.Sprint(i), Function: "f", Revision: i, Order: i}
	}
	if got := prunable(records); !slices.Equal(got, []string{"1", "0"}) {
		t.Errorf("%v may go; want the oldest two", got)
	}
}

func TestViewRecoversFromCompaction(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0, "away").start(), patient(t)
	a, away := c.join("a"), c.join("away")
	c.join("gone")
	eventually(t, "four members", func() bool { return len(away.View().Members) == 4 })
	heal := c.cut("away", false)
	eventually(t, "the session to end", func() bool { s, _ := away.current.get(); return s == nil })
	must(t, a.RemoveNode(ctx, Command{}, "gone"))
	a.publish(t, 2)
	spend, _ := a.parcels()
	must(t, a.Give(ctx, "f", spend, 0, map[string]int{"away": 2}))
	eventually(t, "a compaction", func() bool {
		s, _ := a.current.get()
		if s == nil {
			return false
		}
		_, err := s.kv.Compact(ctx, a.View().Revision, clientv3.WithCompactPhysical())
		return err == nil || strings.Contains(err.Error(), "compacted")
	})
	heal()
	eventually(t, "the view to catch up", func() bool {
		view := away.View()
		return len(view.Members) == 3 && view.Functions["f"].Generation == 1 && view.Rights("f") == 2
	})
	a.publish(t, 2)
	eventually(t, "the watch to resume", func() bool { return away.View().Functions["f"].Generation == 2 })
}

func FuzzRecords(f *testing.F) {
	f.Add(functionKey("f"), putFunction("f", Function{Snapshot: newSnapshot()}).ValueBytes())
	f.Add(memberKey("a"), []byte(encode(Member{Name: "a"})))
	f.Add(scaleOutKey("s"), []byte(encode(ScaleOut{Result: &ScaleResult{}})))
	f.Add(parcelKey("a", "f", "p"), []byte("3"))
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		c := newCache("a", "holder", slog.New(slog.DiscardHandler), func(error) {})
		records := []*mvccpb.KeyValue{{Key: []byte(key), Value: value, ModRevision: 1}}
		c.replace(&c.fleet, 1, records)
		c.replace(&c.rights, 1, records)
		if c.view().Rights("f") < 0 {
			t.Fatal("negative rights")
		}
	})
}

func FuzzVoters(f *testing.F) {
	f.Add(`{"a": "host:1"}`)
	f.Fuzz(func(t *testing.T, text string) {
		if voters, err := readVoters(strings.NewReader(text)); err == nil && len(voters)%2 != 1 {
			t.Fatalf("accepted %v", voters)
		}
	})
}

// A first try at registering can be held up for any length of time, and arrive
// after the node has joined by a second try and been removed.
func TestLateRegistrationDoesNotUndoARemoval(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	a := c.join("a")
	keys := []string{memberKey("b"), holderKey("b")}
	before, err := a.read(patient(t), keys...)
	must(t, err)
	c.join("b")
	must(t, a.RemoveNode(patient(t), Command{}, "b"))
	response, err := a.commit(patient(t), before.unchanged(keys), nil, nil)
	if must(t, err); response.Succeeded {
		t.Fatal("the first try's conditions hold again")
	}
}

// A restart reads the fleet's records at a revision that changed none of them, and
// so no other node's watch is told of.
func TestOthersCanCatchUpWithANodeThatHasRestarted(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, 0, "a", "b").start()
	a, b := cluster.join("a"), cluster.join("b")
	a.publish(t, 5)
	b.stop()
	b = cluster.join("b")
	if got, want := b.FleetRevision(), a.FleetRevision(); got != want {
		t.Fatalf("nodes that know the same records are at revisions %d and %d", got, want)
	}
	must(t, a.AwaitFleet(patient(t), b.FleetRevision()))
}
