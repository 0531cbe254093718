package scenario

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPaymentsHaveTheirMeanAndTwiceThatAtP99(t *testing.T) {
	f, random := Function{Payment: 60 * time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	times := make([]time.Duration, 200_000)
	var total time.Duration
	for i := range times {
		times[i] = f.PaymentTime(random.NormFloat64())
		total += times[i]
	}
	slices.Sort(times)
	mean, p99 := total/time.Duration(len(times)), times[len(times)*99/100]
	if (mean-f.Payment).Abs() > f.Payment/100 || (p99-2*f.Payment).Abs() > f.Payment/25 {
		t.Errorf("the mean is %v, and the 99th percentile %v", mean, p99)
	}
}
