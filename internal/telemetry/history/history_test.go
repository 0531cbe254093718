package history

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
	"unsafe"
)

func at(seconds int) time.Time { return time.Unix(int64(seconds), 0) }

func answered(end int64, n uint32) Step { return Step{end, Counts{Answered: n}} }

func TestStepsHoldWhatEachPeriodAdded(t *testing.T) {
	type sample struct {
		at    int
		total uint32
	}
	for name, c := range map[string]struct {
		samples []sample
		want    []Step
	}{
		"quiet periods":     {[]sample{{5, 3}, {10, 3}, {16, 10}}, []Step{answered(5, 3), answered(15, 7)}},
		"twice in a period": {[]sample{{5, 3}, {9, 4}}, []Step{answered(5, 4)}},
		"total wraps":       {[]sample{{5, math.MaxUint32}, {10, 1}}, []Step{answered(5, math.MaxUint32), answered(10, 2)}},
		"clock goes back":   {[]sample{{5, 1}, {500, 2}, {10, 5}}, []Step{answered(5, 1), answered(10, 3)}},
		"old steps go":      {[]sample{{5, 1}, {10, 3}, {905, 6}}, []Step{answered(10, 2), answered(905, 3)}},
	} {
		var log Log
		var now time.Time
		for _, s := range c.samples {
			now = at(s.at)
			log.Record(now, "shop", Counts{Answered: s.total})
		}
		if got := log.Read(now, "shop", Length); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestMemoryIsBoundedAndIdleFunctionsTakeNone(t *testing.T) {
	var log Log
	for i := range 3 * Length {
		log.Record(at(5*i), "busy", Counts{Refused: uint32(i)})
		log.Record(at(5*i), "idle", Counts{})
		if size := cap(log.steps["busy"]) * int(unsafe.Sizeof(Step{})); size > 18<<10 || len(log.totals) > 1 {
			t.Fatalf("%d bytes for a function, and %d functions", size, len(log.totals))
		}
	}
	last := at(5 * (3*Length - 1))
	log.Expire(last)
	if all, few := log.Read(last, "busy", Length), log.Read(last, "busy", 3); len(all) != Length || len(few) != 3 {
		t.Errorf("it has %d steps, and %d in three periods", len(all), len(few))
	}
	log.Expire(last.Add(Length * Period))
	if len(log.steps) > 0 {
		t.Error("a function that has gone idle keeps its steps")
	}
}

func TestSumAddsEveryCount(t *testing.T) {
	one := Step{10, Counts{1, 2, 3, 4, 5, [Buckets]uint32{15: 6}}}
	got := Sum([]Series{{1, []Step{one}, 0}, {1, nil, 1}, {3, []Step{answered(5, 1), one}, 2}})
	if want := []Step{answered(5, 1), {10, Counts{2, 4, 6, 8, 10, [Buckets]uint32{15: 12}}}}; got.Nodes != 5 || got.Recent != 3 || !slices.Equal(got.Steps, want) {
		t.Errorf("got %v", got)
	}
}

// One round of a node with 1,000 functions.
func BenchmarkRecord(b *testing.B) {
	for _, busy := range []int{0, 1000} {
		b.Run(fmt.Sprint(busy, " busy"), func(b *testing.B) {
			var log Log
			names, totals := make([]string, 1000), make([]Counts, 1000)
			for i := range names {
				names[i] = fmt.Sprint("function-", i)
			}
			for now := at(0); b.Loop(); now = now.Add(Period) {
				for i, name := range names {
					if i < busy {
						totals[i].Answered++
					}
					log.Record(now, name, totals[i])
				}
				log.Expire(now)
			}
		})
	}
}
