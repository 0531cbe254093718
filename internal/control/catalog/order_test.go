package catalog

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

var orderedAt = time.Unix(1_800_000_000, 0)

func TestOrderWithoutEtcdNeverPassesALaterOneWithIt(t *testing.T) {
	var none time.Time
	last := orderWithEtcd(0, orderedAt.Add(-time.Hour))
	for part := time.Duration(0); part < time.Second; part += 50 * time.Millisecond {
		now := orderedAt.Add(part)
		for _, ahead := range []time.Time{none, now.Add(time.Second)} {
			for _, behind := range []time.Time{none, now.Add(-time.Second)} {
				if early, late := orderWithoutEtcd(last, ahead, now.Add(30*time.Hour)), orderWithEtcd(last, behind); early >= late {
					t.Fatalf("%d, made at %v, passed %d, made at %v", early, ahead, late, behind)
				}
			}
		}
	}
}

func TestOrderWithoutEtcdPassesAnEarlierOneThatItHasNotHeardOf(t *testing.T) {
	last := orderedAt.Add(-time.Hour).UnixNano() // as version 0.1 ordered
	later := orderedAt.Add(3 * time.Second)
	if early, late := orderWithEtcd(last, orderedAt), orderWithoutEtcd(last, later, later.Add(-30*time.Hour)); early >= late {
		t.Errorf("%d passed %d", early, late)
	}
}

func TestRequestOfANodeWithNoAgreedTimeIsNotReplacedByOneThatHasNotHeardOfIt(t *testing.T) {
	early, late := orderWithEtcd(0, orderedAt), orderWithoutEtcd(0, time.Time{}, orderedAt.Add(time.Minute))
	hold := plan.Hold{Order: late, Sequence: SequenceOf(late, time.Time{})}
	if other := SequenceOf(early, orderedAt); other.Unordered || !hold.Unordered || other.Replaces.Has(hold) {
		t.Errorf("%+v replaces %+v", other, hold)
	}
}

func TestHoldThatACutOffNodeTookForADeletedFunctionIsNotTheNextOnes(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	var elapsed atomic.Int64
	now := func() time.Time { return orderedAt.Add(time.Duration(elapsed.Add(int64(5 * time.Second)))) }
	a.clock = now
	a.publish(t, 1)
	known := a.OrderHold(ctx, "f", func() int64 { return 0 })
	must(t, a.Delete(ctx, Command{}, "f"))
	cutOff := orderWithoutEtcd(known, now(), time.Time{})
	a.publish(t, 1)
	if !slices.ContainsFunc(slices.Collect(maps.Values(a.View().ScaleOuts)), func(s ScaleOut) bool {
		return s.Order > cutOff && s.Instances == 0 && s.Replaces.Has(plan.Hold{Order: cutOff})
	}) {
		t.Errorf("nothing outranks %d among %v", cutOff, a.View().ScaleOuts)
	}
}

func TestFirstHoldThatOnlyACutOffNodeKnowsEndsWithItsFunction(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	a.clock = func() time.Time { return orderedAt }
	a.publish(t, 1)
	cutOff := orderWithoutEtcd(0, orderedAt, time.Time{})
	must(t, a.Delete(ctx, Command{}, "f"))
	a.publish(t, 1)
	if !slices.ContainsFunc(slices.Collect(maps.Values(a.View().ScaleOuts)), func(s ScaleOut) bool {
		return s.Order > cutOff && s.Instances == 0 && s.Replaces.Has(plan.Hold{Order: cutOff})
	}) {
		t.Errorf("nothing outranks %d among %v", cutOff, a.View().ScaleOuts)
	}
}
