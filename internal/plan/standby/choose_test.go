package standby

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// parse takes one word for each node, with one letter for each function: . lacks,
// x declines, i idle, R resident, p pressing. Every image has 1 byte, and every node room for 8.
func parse(limit int64, demands []float64, nodes string) Site {
	var s Site
	for _, demand := range demands {
		s.Functions = append(s.Functions, Function{Bytes: 1, Demand: demand, Quota: 1000})
	}
	for _, word := range strings.Fields(nodes) {
		n := Node{Limit: limit, Room: 8}
		for _, letter := range word {
			n.Holds = append(n.Holds, Holding(strings.IndexRune(letters, letter)))
		}
		s.Nodes = append(s.Nodes, n)
	}
	return s
}

const letters = ".xfiRp"

func (s Site) String() string {
	var words []string
	for _, n := range s.Nodes {
		word := ""
		for _, holding := range n.Holds {
			word += string(letters[holding])
		}
		words = append(words, word)
	}
	return strings.Join(words, " ")
}

// settle lets every copy succeed until none is offered, and counts them.
func (s Site) settle(t rapid.TB) (copies int) {
	for before := -1; copies > before; {
		before = copies
		s.Improve(func(Copy) bool { copies++; return true })
		for _, n := range s.Nodes {
			if at := slices.Index(n.Holds, Filling); at >= 0 {
				n.Holds[at] = Idle
			}
		}
		if copies > 10_000 {
			t.Fatalf("copies never end: %v", s)
		}
	}
	return copies
}

func TestWhatASiteComesToHold(t *testing.T) {
	for _, c := range []struct {
		name          string
		limit         int64
		demands       []float64
		before, after string
	}{
		{"all that fits is everywhere", 2, []float64{1, 100}, ".. .. ..", "ii ii ii"},
		{"a first copy comes before any second", 1, []float64{1000, 1, 1}, "... ... ...", "i.. .i. ..i"},
		{"further copies follow demand", 1, []float64{30, 10}, ".. .. .. ..", "i. .i i. i."},
		{"a running copy counts, and takes no standby memory", 1, []float64{10, 10}, "R. .. ..", "Ri .i i."},
		{"copies that a spike left give way", 1, []float64{10, 10}, "i. i. i. i.", ".i .i i. i."},
		{"unless demand has just asked for them", 1, []float64{10, 10}, "p. p. i. p.", "p. p. .i p."},
		{"a small difference moves nothing", 1, []float64{10, 11}, "i. i. .i", "i. i. .i"},
		{"a node that declines is passed over", 1, []float64{10}, "x .", "x i"},
		{"no memory, no copies", 0, []float64{10}, ". .", ". ."},
	} {
		s := parse(c.limit, c.demands, c.before)
		if s.settle(t); s.String() != c.after {
			t.Errorf("%s: got %v, want %s", c.name, s, c.after)
		}
	}
}

func TestWhatASitesDisksComeToHold(t *testing.T) {
	for _, c := range []struct {
		name                  string
		limit                 int64
		settled               bool
		demands               []float64
		memory, before, after string
	}{
		{"all that fits is everywhere", 2, false, []float64{1, 100}, "i. .i", ".. ..", "ii ii"},
		{"a disk has what its node's memory lacks", 1, false, []float64{10, 10}, "i. .i i. .i", ".. .. .. ..", ".i i. .i i."},
		{"what no memory has comes first", 1, false, []float64{1000, 1}, "i.", "..", ".i"},
		{"then one copy that no eviction can take", 1, false, []float64{10, 10}, ".i .i .i", ".. .. ..", "i. .i i."},
		{"a stored copy is such a one", 1, false, []float64{10, 10}, ".i .i .i", ".R .. ..", "iR i. i."},
		{"disks follow a change in memory", 1, false, []float64{10, 10}, "i. .i i. .i", "i. .i i. .i", ".i i. .i i."},
		{"but not soon after a surge", 1, true, []float64{10, 10}, "i. .i i. .i", "i. .i i. .i", "i. .i i. .i"},
		{"when a first copy still finds a place", 1, true, []float64{10, 10}, "i. .i", "i. i.", ".i i."},
	} {
		s, memory := parse(c.limit, c.demands, c.before), parse(0, c.demands, c.memory)
		s.Disk, s.Settled = true, c.settled
		for i := range s.Nodes {
			s.Nodes[i].Other = memory.Nodes[i].Holds
		}
		s.settle(t)
		if s.String() != c.after {
			t.Errorf("%s: got %v, want %s", c.name, s, c.after)
		}
	}
}

func TestCopiesBeyondTheQuotaGiveWayToAnyOther(t *testing.T) {
	s := parse(1, []float64{1000, 1}, "i. i. i. i. i.")
	s.Functions[0].Quota = 8
	if s.settle(t); s.String() != ".i .i .i i. i." {
		t.Errorf("got %v", s)
	}
}

func TestFunctionThatCannotBeHadHoldsUpNoOther(t *testing.T) {
	s := parse(1, []float64{1000, 1}, ".. ..")
	if s.Improve(func(c Copy) bool { return c.Function == 1 }); s.String() != ".f .f" {
		t.Errorf("got %v", s)
	}
}

func TestAnySiteComesToRestWithinItsLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s Site
		for range rapid.IntRange(1, 6).Draw(t, "functions") {
			s.Functions = append(s.Functions, Function{
				Bytes: rapid.Int64Range(1, 10).Draw(t, "bytes"), Demand: rapid.Float64Range(0.1, 500).Draw(t, "demand"), Quota: rapid.IntRange(1, 100).Draw(t, "quota"),
			})
		}
		for range rapid.IntRange(1, 12).Draw(t, "nodes") {
			holds := rapid.SliceOfN(rapid.SampledFrom([]Holding{Lacks, Lacks, Declines, Resident}), len(s.Functions), len(s.Functions))
			s.Nodes = append(s.Nodes, Node{Limit: rapid.Int64Range(0, 25).Draw(t, "limit"), Room: rapid.IntRange(0, 16).Draw(t, "room"), Holds: holds.Draw(t, "holds")})
		}
		s.Disk = rapid.Bool().Draw(t, "disk")
		for i := range s.Nodes {
			s.Nodes[i].Other = rapid.SliceOfN(rapid.SampledFrom([]Holding{Lacks, Idle}), len(s.Functions), len(s.Functions)).Draw(t, "other")
		}
		s.settle(t)
		s.Functions[0].Demand *= 50
		s.settle(t)
		for i, n := range s.Nodes {
			var bytes int64
			for f, holding := range n.Holds {
				if holding == Idle {
					bytes += s.Functions[f].Bytes
				}
			}
			if bytes > n.Limit {
				t.Fatalf("node %d holds %d bytes of %d: %v", i, bytes, n.Limit, s)
			}
		}
	})
}

func TestOnlyUnbrokenUseFreesStandbyMemory(t *testing.T) {
	var u Use
	now := time.Duration(0)
	run := func(length time.Duration, running func() bool) Holding {
		for end := now + length; now < end; now += 100 * time.Millisecond {
			u.Observe(now, running(), time.Minute)
		}
		return u.Holding(now, true, false, false)
	}
	if got := run(time.Minute, func() bool { return now%time.Second != 0 }); got != Idle {
		t.Errorf("an image that runs now and then is %c", letters[got])
	}
	if got := run(residentAfter, func() bool { return true }); got != Resident {
		t.Errorf("an image in steady use is %c", letters[got])
	}
}

func TestDemandOutranksWorthForAWhile(t *testing.T) {
	asked, worthy := Use{Worth: 1}, Use{Worth: 2}
	asked.Demanded(time.Second)
	if Compare(2*time.Second, &asked, &worthy) >= 0 || Compare(time.Minute, &asked, &worthy) <= 0 {
		t.Error("the order is wrong")
	}
}
