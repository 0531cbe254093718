package reads

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
)

// Outages describes the calls that failed beyond doubt. It is empty if none did.
func (r *Record) Outages() string {
	r.Seal()
	return r.describe(func(_ string, h *host) string { return h.outage })
}

// WorseThan says how the start went worse than the one that a revision came from. It is empty if it did not.
func (r *Record) WorseThan(revision manifest.Function) string {
	r.Seal()
	return r.describe(func(to string, h *host) string {
		before, known := revision.Start.Reads[to]
		isNew := func(fault string) bool { return !slices.Contains(before.Oddities, fault) }
		// Only clones' authors name the hosts that start-up needs. A replica may do without one for good.
		if h.outage != "" && (revision.Cloned() || isNew(h.outage) || before.Answered && !h.Answered) {
			return h.outage
		}
		// Revisions from before starts were recorded have no Reads, and nothing shows which oddities are usual for them.
		if at := slices.IndexFunc(h.Oddities, isNew); at >= 0 && (known || !h.Answered && revision.Start.Reads != nil) {
			return h.Oddities[at]
		}
		if len(h.Oddities) > 0 && before.Answered && !h.Answered {
			return h.Oddities[0]
		}
		// The total varies with the number of a timer's calls, and the longest answer with how it was acknowledged.
		if shrank(before.Bytes, h.Bytes) && shrank(before.LongestBytes, h.LongestBytes) {
			return fmt.Sprintf("so it seems, since its answers cannot be read, and came to %d bytes in place of %d", h.Bytes, before.Bytes)
		}
		return ""
	})
}

// Lacks describes the hosts that have only failed so far, though the start of the revision's snapshot had no such trouble
// with them. Calls that are still open do not count.
func (r *Record) Lacks(revision manifest.Function) string {
	return r.describe(func(to string, h *host) string {
		before := revision.Start.Reads[to]
		for _, fault := range append([]string{h.outage}, h.Oddities...) {
			isLookup := fault == LookupFailed.fault || fault == NoSuchName.fault // one that works leaves no record
			worked := before.Answered || isLookup && revision.Start.Reads != nil && !slices.Contains(before.Oddities, fault)
			if fault != "" && worked && !h.Answered {
				return fault
			}
		}
		if revision.TriesNewSecret() && h.Answered && shrank(before.Bytes, h.Bytes) {
			return "so it seems, since its answers cannot be read, and have shrunk with the new secret"
		}
		return ""
	})
}

// Missed is Lacks, but also describes a host that answered at first and has failed since, unless that is usual for it.
func (r *Record) Missed(revision manifest.Function) string {
	return cmp.Or(r.Lacks(revision), r.describe(func(to string, h *host) string {
		if before := revision.Start.Reads[to]; before.Answered && !slices.Contains(before.Oddities, h.lastOutage) {
			return h.lastOutage
		}
		return ""
	}))
}

// Awaits reports whether a host that answered the start of the revision's snapshot has yet to answer this one.
func (r *Record) Awaits(revision manifest.Function) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for to, before := range revision.Start.Reads {
		if h := r.hosts[to]; before.Answered && (h == nil || !h.Answered) {
			return true
		}
	}
	return false
}

// AnyAnswered reports whether any call has gone well so far.
func (r *Record) AnyAnswered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(r.hosts)), func(h *host) bool { return h.Answered })
}

// errorBytes is room for most errors, with their headers and TLS's session tickets.
const errorBytes = 2 << 10

// shrank reports a loss of nine tenths, or of a quarter if what is left could be an error. Lesser losses are usual in a sale.
func shrank(before, now int64) bool { return 10*now < before || 4*now < 3*before && now <= errorBytes }

func (r *Record) describe(faultOf func(to string, h *host) string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	var faults []string
	for _, to := range slices.Sorted(maps.Keys(r.hosts)) {
		if fault := faultOf(to, r.hosts[to]); fault != "" {
			faults = append(faults, fmt.Sprintf("a call to %s failed during the warm-up (%s)", to, fault))
		}
	}
	return strings.Join(faults, ", and ")
}

// Accepted returns what the next start is to be judged against. Oddities that earlier starts were allowed stay allowed.
func (r *Record) Accepted(earlier map[string]manifest.HostReads) map[string]manifest.HostReads {
	r.Seal()
	if len(r.hosts)+len(earlier) == 0 {
		return nil
	}
	accepted := map[string]manifest.HostReads{}
	for to, h := range r.hosts {
		got := h.HostReads
		got.Oddities, got.Needed = nil, got.Needed || earlier[to].Needed
		for _, fault := range slices.Concat(earlier[to].Oddities, h.Oddities, []string{h.outage}) {
			if fault != "" {
				got.Oddities = withOddity(got.Oddities, fault)
			}
		}
		accepted[to] = got
	}
	for to, got := range earlier {
		if r.hosts[to] == nil && len(accepted) < mostHosts {
			accepted[to] = got
		}
	}
	return accepted
}
