package check

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
)

func TestRepeatsAreFoundAfterSpilling(t *testing.T) {
	var s idSet
	id := func(n int) string { return fmt.Sprintf("%064x", n) }
	for n := range 200_000 {
		s.add(id(n))
	}
	s.add(id(7))
	var repeats []string
	must(s.finish(func(id string) { repeats = append(repeats, id) }))
	if s.spill == nil || !slices.Equal(repeats, []string{id(7)}) {
		t.Errorf("spilled %d bytes and found %v", s.size, repeats)
	}
}

// BenchmarkAttempts with -benchtime=5000000x shows the memory that a soak needs.
func BenchmarkAttempts(b *testing.B) {
	c := Start(Config{})
	a := answer(0, 5, "i1", "aa", 1)
	for n := range b.N {
		a.RequestID, a.OrderID = fmt.Sprintf("%024x", n), fmt.Sprintf("%032x", n)
		c.Attempt(a)
	}
	c.Finish()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys)/1e6, "heap-MB")
}
