package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestSpreadGoesByEachNodesFirstWholeImage(t *testing.T) {
	zero := time.Unix(1e9, 0)
	nodes := []Arrivals{nil}
	for i := range 10 {
		nodes = append(nodes, ArrivalsOf([]event.Event{
			{Kind: event.FetchStarted, Snapshot: "one", Time: zero},
			{Kind: event.FetchDone, Snapshot: "one", Time: zero.Add(time.Duration(i+1) * time.Second)},
			{Kind: event.FetchDone, Snapshot: "one", Time: zero.Add(time.Hour)},
		}))
	}
	got := DescribeSpread([]Published{{Function: "f", Version: 1, Snapshot: "one", Ended: zero}, {Function: "f", Version: 2, Snapshot: "two"}}, nodes)
	want := []string{"10 of 11 nodes came to hold version 1 of f in memory: half 5.0 s after its publish, 90% after 9.0 s, and the last after 10.0 s"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
