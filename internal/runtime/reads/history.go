package reads

import (
	"maps"
	"slices"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
)

// A History sums up the starts of one node's replicas, where their revision has no record for a rotation to be judged against.
// It holds one record's worth for each such function. It is safe for concurrent use, and a nil one keeps nothing.
type History struct {
	mu        sync.Mutex
	functions map[string]map[string]manifest.HostReads
	samples   map[string]sampleSeen // by function, of those whose replicas have lacked hosts
}

// LacksStandard reports whether a revision's replicas are to be noted in a History.
func LacksStandard(revision manifest.Function) bool {
	return revision.Start.Reads == nil && revision.Holds != nil && !revision.Cloned()
}

// Add notes the start of a replica that has become ready.
func (h *History) Add(revision manifest.Function, r *Record) {
	if h == nil || !LacksStandard(revision) {
		return
	}
	open := r.seal()
	got := r.Accepted(nil)
	for _, c := range open { // a load may go on after the server is ready
		got = Merge(got, map[string]manifest.HostReads{c.to: {Answered: true}})
	}
	if revision.HoldsReplacedSecret() { // its failures may be the fault of the new value
		for to, host := range got {
			host.Oddities = nil
			got[to] = host
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.functions == nil {
		h.functions = map[string]map[string]manifest.HostReads{}
	}
	if len(got) > 0 {
		h.functions[revision.Name] = Merge(h.functions[revision.Name], got)
	}
}

// Of returns what a function's replicas got. The caller must not change it.
func (h *History) Of(function string) map[string]manifest.HostReads {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.functions[function]
}

// Merge returns a standard that asks for the most that either of two starts got, and allows the failures of both.
// It is nil if neither called anybody, and leaves them as they are.
func Merge(a, b map[string]manifest.HostReads) map[string]manifest.HostReads {
	if len(b) == 0 {
		return a
	}
	merged := map[string]manifest.HostReads{}
	maps.Copy(merged, a)
	for to, got := range b {
		if _, known := merged[to]; !known && len(merged) >= mostHosts {
			to = otherHosts
		}
		sum := merged[to]
		sum.Answered = sum.Answered || got.Answered
		sum.Bytes, sum.LongestBytes = max(sum.Bytes, got.Bytes), max(sum.LongestBytes, got.LongestBytes)
		sum.Oddities = slices.Clip(sum.Oddities)
		for _, fault := range got.Oddities {
			sum.Oddities = withOddity(sum.Oddities, fault)
		}
		merged[to] = sum
	}
	return merged
}
