package scenario

import (
	"math"
	"testing"
)

func TestBuyersEndUpInProportionToWeights(t *testing.T) {
	const each = 10000
	for _, weights := range [][]int{{100, 100, 100, 5}, {3, 3, 3}, {100, 0, 40, 1, 70}} {
		nodes, got, sum, buyers := make([]int, len(weights)), make([]float64, len(weights)), 0, 0
		for i, w := range weights {
			nodes[i], sum = i, sum+w
		}
		for drawn, w := range weights {
			for i := range each * min(w, 1) {
				got[ByWeight(drawn, nodes, float64(i)/each, func(n int) int { return weights[n] })]++
				buyers++
			}
		}
		for n, w := range weights {
			if want := float64(buyers*w) / float64(sum); math.Abs(got[n]-want) > 5 {
				t.Errorf("with %v, node %d gets %g, want %.0f", weights, n, got[n], want)
			}
		}
	}
}
