package scenario

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func load(t testing.TB, name string) *Scenario {
	s, err := Load("../../../scenarios/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func collect(arrivals *Arrivals) []Arrival {
	var all []Arrival
	for a, ok := arrivals.Next(); ok; a, ok = arrivals.Next() {
		all = append(all, a)
	}
	return all
}

// plausible reports whether a count is within five standard deviations of a
// Poisson mean.
func plausible(count int, mean float64) bool {
	return math.Abs(float64(count)-mean) <= 5*math.Sqrt(mean)+1
}

func TestLayout(t *testing.T) {
	f := Fleet{Sites: []int{3, 1, 2}}
	if got := f.Nodes()[5]; got != (Node{"s2-n1", "s2", 2}) {
		t.Errorf("the last node is %v", got)
	}
	if got := f.SpreadNodes(8); !slices.Equal(got, []int{0, 3, 4, 1, 5, 2, 0, 3}) {
		t.Errorf("spread over %v", got)
	}
	s := load(t, "onsale-800")
	rtt := s.SiteRTTs()
	for a := range rtt {
		for b := range a {
			if d := rtt[a][b]; d != rtt[b][a] || d < s.Fleet.MinSiteRTT || d > s.Fleet.MaxSiteRTT || rtt[a][a] != s.Fleet.NodeRTT {
				t.Fatalf("the round trip from %d to %d is %v", a, b, d)
			}
		}
	}
}

func TestDrawsDependOnTheSeedAlone(t *testing.T) {
	s := load(t, "onsale-16")
	draw := func() []any {
		return []any{s.SiteRTTs(), s.DataSeed("checkout"), collect(s.Arrivals(Share{Parts: 100}, []uint64{1000}))}
	}
	first, again := draw(), draw()
	s.Seed++
	for i, other := range draw() {
		if !reflect.DeepEqual(first[i], again[i]) || reflect.DeepEqual(first[i], other) {
			t.Errorf("draw %d does not follow the seed", i)
		}
	}
	keyed, keyless := collect(s.Arrivals(Share{}, []uint64{1000})), collect(s.Arrivals(Share{}, nil))
	if !slices.EqualFunc(keyed, keyless, func(a, b Arrival) bool { a.Key = 0; return a == b }) {
		t.Error("leaving keys out changed the arrivals")
	}
}

func TestArrivalsFollowTheTraffic(t *testing.T) {
	s := load(t, "varied/three-functions-16")
	// A late start, a rise from nothing, a step, a fall and a silence.
	s.Functions[1].Traffic.RPS = []Point{{1e9, 0}, {3e9, 9000}, {3e9, 2000}, {5e9, 0}, {7e9, 0}, {8e9, 4000}}
	whole := collect(s.Arrivals(Share{}, nil))
	if !slices.IsSortedFunc(whole, func(a, b Arrival) int { return int(a.Due - b.Due) }) {
		t.Error("arrivals are out of order")
	}
	var inShares []Arrival
	for _, share := range []Share{{Sites: []int{0}, Parts: 2}, {Sites: []int{0}, Part: 1, Parts: 2}, {Sites: []int{1, 2}}} {
		inShares = append(inShares, collect(s.Arrivals(share, nil))...)
	}
	const step = 250 * time.Millisecond
	nodes := s.Fleet.Nodes()
	for name, all := range map[string][]Arrival{"whole": whole, "in shares": inShares} {
		for function, f := range s.Functions {
			steps, byNode, total := make([]int, s.Duration()/step), make([]int, len(nodes)), 0
			for _, a := range all {
				if a.Function == function && nodes[a.Node].SiteIndex == a.Site {
					steps[a.Due/step]++
					byNode[a.Node]++
					total++
				}
			}
			for i, n := range steps {
				if want := f.Traffic.Rate(time.Duration(i)*step+step/2) * step.Seconds(); !plausible(n, want) {
					t.Errorf("%s, %s: step %d has %d, want about %.0f", name, f.Name, i, n, want)
				}
			}
			for site, share := range s.SiteShares(function) {
				size := s.Fleet.Sites[site]
				counts := byNode[s.Fleet.FirstNode(site):][:size]
				if slices.Max(counts)-slices.Min(counts) > 2 || !plausible(counts[0]*size, share*float64(total)) {
					t.Errorf("%s, %s: site %d has %v of %d, want a share of %.3f", name, f.Name, site, counts, total, share)
				}
			}
		}
	}
}

func TestGapsAreExponential(t *testing.T) {
	s := load(t, "onsale-16")
	s.Functions[0].Traffic.RPS = []Point{{0, 1000}, {100 * time.Second, 1000}}
	all, long := collect(s.Arrivals(Share{}, nil)), 0
	for i := 1; i < len(all); i++ {
		if all[i].Due-all[i-1].Due > 3*time.Millisecond {
			long++
		}
	}
	if want := 100_000 * math.Exp(-3); !plausible(long, want) {
		t.Errorf("%d gaps are over three times the mean, want about %.0f", long, want)
	}
}

func TestZipfAgreesWithItsWeights(t *testing.T) {
	const draws = 300_000
	for _, n := range []int{1, 2, 50} {
		for _, skew := range []float64{0, 0.3, 0.999999, 1, 1.1, 2, maxSkew} {
			r, z, counts := rand.New(rand.NewPCG(1, 2)), newZipf(uint64(n), skew), make([]int, n)
			for range draws {
				counts[z.draw(r)]++
			}
			var sum float64
			for rank := range n {
				sum += math.Pow(float64(rank+1), -skew)
			}
			for rank, count := range counts {
				if want := draws * math.Pow(float64(rank+1), -skew) / sum; !plausible(count, want) {
					t.Errorf("skew %v: rank %d of %d came %d times, want about %.0f", skew, rank, n, count, want)
				}
			}
		}
	}
}

func TestShuffleIsAPermutation(t *testing.T) {
	for _, n := range []uint64{1, 2, 3, 470, 1024, 1025, 279_180} {
		s, seen := newShuffle(n, rand.New(rand.NewPCG(n, 1))), make([]bool, n)
		for x := range n {
			seen[s.at(x)] = true
		}
		if slices.Contains(seen, false) {
			t.Errorf("the shuffle of %d misses a value", n)
		}
	}
}

func TestSharesAgreeOnAHotSetThatMoves(t *testing.T) {
	s := load(t, "onsale-16") // it moves at 2 s
	hottest := func(site int, w Window) (key uint64) {
		counts := map[uint64]int{}
		for _, a := range collect(s.Arrivals(Share{Sites: []int{site}}, []uint64{279_180})) {
			if w.Contains(a.Due) {
				if counts[a.Key]++; counts[a.Key] > counts[key] {
					key = a.Key
				}
			}
		}
		return key
	}
	before, after := Window{0, 2 * time.Second}, Window{2 * time.Second, 3 * time.Second}
	if hottest(0, before) != hottest(1, before) || hottest(0, after) != hottest(1, after) || hottest(0, before) == hottest(0, after) {
		t.Error("the hottest key should be the same in each share, and change at 2 s")
	}
}

func TestKeysStayInOneShowUntilTheHotSetMoves(t *testing.T) {
	const records, inShow = 279_180, 27_918
	s := load(t, "one-show-16") // it moves at 1 s
	shows := map[bool]uint64{}
	for site := range 2 {
		for _, a := range collect(s.Arrivals(Share{Sites: []int{site}}, []uint64{records})) {
			moved := a.Due >= time.Second
			if show, seen := shows[moved]; seen && show != a.Key/inShow || a.Key >= records {
				t.Fatalf("key %d at %v is not in show %d", a.Key, a.Due, show)
			}
			shows[moved] = a.Key / inShow
		}
	}
	if shows[false] == shows[true] {
		t.Error("the move should bring another show")
	}
}

func BenchmarkArrivals(b *testing.B) {
	s := load(b, "onsale-4000")
	for name, records := range map[string][]uint64{"keyless": nil, "keyed": {279_180}} {
		b.Run(name, func(b *testing.B) {
			for arrivals := s.Arrivals(Share{}, records); b.Loop(); {
				if _, ok := arrivals.Next(); !ok {
					arrivals = s.Arrivals(Share{}, records)
				}
			}
		})
	}
}
