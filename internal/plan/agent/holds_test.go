package agent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

func ordered(order int64, instances int, s plan.Sequence) plan.Hold {
	return plan.Hold{Function: "f", Order: order, Instances: instances, Remaining: time.Hour, Sequence: s}
}

func unordered(order int64, instances int, s plan.Sequence) plan.Hold {
	s.Unordered = true
	return ordered(order, instances, s)
}

func TestTotalThatHoldsDoesNotDependOnWhoHeardWhatFirst(t *testing.T) {
	var unknown plan.Sequence
	at := func(ms int64) plan.Sequence {
		return plan.Sequence{Given: ms, Replaces: plan.Earlier{Before: ms - 2000}}
	}
	after := func(orders ...int64) plan.Sequence { return plan.Sequence{Replaces: plan.Earlier{Orders: orders}} }
	deletion := plan.Sequence{Replaces: plan.Earlier{Below: 9}}
	for name, c := range map[string]struct {
		holds []plan.Hold
		want  int
	}{
		"etcd ordered both":             {[]plan.Hold{ordered(1, 5, unknown), ordered(2, 0, unknown)}, 0},
		"one had no agreed time":        {[]plan.Hold{unordered(1, 5, unknown), ordered(2, 0, at(9000))}, 5},
		"the other had none":            {[]plan.Hold{unordered(1, 5, at(9000)), ordered(2, 0, unknown)}, 5},
		"the higher order asks more":    {[]plan.Hold{unordered(1, 5, unknown), ordered(2, 7, unknown)}, 7},
		"a second apart":                {[]plan.Hold{unordered(1, 5, at(8000)), ordered(2, 0, at(9000))}, 5},
		"clearly earlier":               {[]plan.Hold{unordered(1, 5, at(6000)), ordered(2, 0, at(9000))}, 0},
		"heard of":                      {[]plan.Hold{unordered(1, 5, unknown), ordered(2, 0, after(1))}, 0},
		"heard of by one in between":    {[]plan.Hold{unordered(1, 5, unknown), ordered(2, 4, after(1)), ordered(3, 1, unknown)}, 1},
		"replaced on its own side":      {[]plan.Hold{unordered(1, 5, unknown), unordered(2, 3, after(1)), ordered(3, 1, unknown)}, 3},
		"the function has been deleted": {[]plan.Hold{unordered(1, 5, unknown), ordered(9, 0, deletion)}, 0},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for range 100 {
			nodes := [2]holds{{byFunction: map[string]functionHolds{}}, {byFunction: map[string]functionHolds{}}}
			twice := slices.Concat(c.holds, c.holds)
			for _, i := range random.Perm(len(twice)) {
				nodes[random.IntN(2)].learn(0, twice[i:i+1])
			}
			for _, from := range []int{0, 1, 0} {
				sent := &plan.Message{Report: &plan.Report{Beat: nodes[from].beat(0, 0, nodes[1-from].stamp)}}
				got, err := plan.Decode(plan.Encode(sent))
				if err != nil {
					t.Fatal(err)
				}
				nodes[1-from].learn(0, got.Report.Holds)
			}
			first, second := nodes[0].Current(0, "f").Instances, nodes[1].Current(0, "f").Instances
			if first != c.want || second != c.want || nodes[0].stamp != nodes[1].stamp {
				t.Fatalf("%s: the nodes hold %d and %d, want %d: %+v", name, first, second, c.want, nodes)
			}
		}
	}
}

func TestEachOfTwoHoldsLastsItsOwnTime(t *testing.T) {
	h := holds{byFunction: map[string]functionHolds{}}
	large := unordered(1, 5, plan.Sequence{})
	large.Remaining = time.Minute
	both := []plan.Hold{large, ordered(2, 2, plan.Sequence{})}
	for _, c := range []struct {
		at   time.Duration
		want int
	}{{0, 5}, {2 * time.Minute, 2}, {2 * time.Hour, 0}} {
		h.learn(c.at, both) // as from the catalog, at each of its changes
		if got := h.Current(c.at, "f"); got.Instances != c.want || got.Order != 2 {
			t.Errorf("after %v the hold is %+v", c.at, got)
		}
	}
}

func TestManyUnorderedHoldsTakeBoundedRoomAndKeepTheLargest(t *testing.T) {
	h := holds{byFunction: map[string]functionHolds{}}
	for order := range 20 {
		h.learn(0, []plan.Hold{unordered(int64(1+order), 100-order, plan.Sequence{})})
	}
	if all := h.byFunction["f"].all(0); len(all) != 1+maxRivals || h.Current(0, "f").Instances != 100 {
		t.Errorf("the holds are %+v", all)
	}
	for order := int64(21); order < 500; order++ {
		h.learn(0, []plan.Hold{unordered(order, 1, plan.Sequence{Replaces: h.heardBy(0, "f")})})
	}
	if all := h.byFunction["f"].all(0); len(all) != 1 || len(all[0].Replaces.Orders) > 32 {
		t.Errorf("the holds are %+v", all)
	}
}
