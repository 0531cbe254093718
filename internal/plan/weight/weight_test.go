package weight

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// delay is a balancer's, in windows.
const delay = 3

// follow returns the weight after each of so many windows. heldUp gets the window's number, and the weight that a balancer heeds in it.
func follow(windows, usual int, heldUp func(window, heeded int) float64) (weights []int) {
	var s Scale
	for i := range windows {
		heeded := Full
		if i >= delay {
			heeded = weights[i-delay]
		}
		weights = append(weights, s.Observe(Window, time.Duration(heldUp(i, heeded)*float64(Window)), usual).Weight())
	}
	return weights
}

func steadily(share float64) func(int, int) float64 { return func(int, int) float64 { return share } }

func TestWeightFollowsWhatAHostWithholds(t *testing.T) {
	for _, c := range []struct {
		share                   float64
		mostSoon, least, atMost int
	}{{0.2, Full, Full, Full}, {0.3, 95, 45, 60}, {0.5, 65, 10, 15}, {0.7, 25, 3, 6}, {1, 15, Least, 4}} {
		weights := follow(200, 0, steadily(c.share))
		if soon, last := weights[2], weights[199]; soon > c.mostSoon || last < c.least || last > c.atMost {
			t.Errorf("held up for %g of its time, a node has %d after 300 ms, and %d in the end", c.share, soon, last)
		}
	}
}

func TestWeightComesBackAfterAPause(t *testing.T) {
	weights := follow(60, 0, func(window, _ int) float64 { return map[bool]float64{true: 1}[window < 10] })
	if !slices.IsSorted(weights[10:]) || weights[9] > 4 || weights[50] != Full {
		t.Error(weights)
	}
}

// A quota holds a node up only once its load nears that.
func TestWeightSettlesWhereSheddingEndsTheWaits(t *testing.T) {
	for _, carries := range []float64{10, 30, 70} {
		weights := follow(300, 0, func(_, heeded int) float64 { return min(0.9, max(0, 2*(float64(heeded)/carries-0.7))) })[100:]
		if low, high := slices.Min(weights), slices.Max(weights); float64(low) < 0.4*carries || float64(high) > carries+5 {
			t.Errorf("a node that can carry %g has from %d to %d", carries, low, high)
		}
	}
}

// The shares are like those of 16 nodes on ten full cores.
func TestANodeAsBusyAsItsSiteKeepsItsWeight(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	weights := follow(1000, 25, func(int, int) float64 { return min(0.75, max(0, 0.32+0.14*random.NormFloat64())) })
	if slices.Sort(weights); weights[0] < 70 || weights[100] < 95 {
		t.Errorf("its least is %d, and a tenth of the time it has under %d", weights[0], weights[100])
	}
	if weights := follow(10, 25, steadily(0.9)); weights[4] > 15 {
		t.Errorf("but a starved one among them has %v", weights)
	}
}

func TestASiteThatIsSlowThroughoutKeepsItsWeights(t *testing.T) {
	if weights := follow(100, 85, steadily(0.92)); slices.Min(weights) != Full {
		t.Error(weights)
	}
}

func TestUsualIsOfTheBetterNodesAndNeedsMostOfTheSite(t *testing.T) {
	for _, c := range []struct {
		heldUp      []int
		nodes, want int
	}{
		{[]int{90, 2, 80, 85}, 4, 2},
		{[]int{30, 1, 25, 35, 28, 90}, 6, 25},
		{[]int{0, 0, 40, 30}, 4, 30},
		{[]int{0, 0}, 2, 0},
		{[]int{90}, 2, 0},
		{[]int{90}, 1, 90},
	} {
		var heard []Reading
		for _, percent := range c.heldUp {
			heard = append(heard, Reading{HeldUp: percent})
		}
		if got := Usual(heard, c.nodes); got != c.want {
			t.Errorf("%v of %d nodes give %d, want %d", c.heldUp, c.nodes, got, c.want)
		}
	}
}
