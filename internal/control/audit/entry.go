// Package audit records who changed what. Entries are kept in etcd. While that is away
// they wait on the disks of their node and of two others. See journal/decisions/audit-log.md.
package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"
)

// An Outcome is how far a call has come.
type Outcome string

// The outcomes. The first two stay only if the node is lost during the call.
const (
	Begun   Outcome = "begun"
	Applied Outcome = "applied" // written in the transaction that changed the catalog
	Done    Outcome = "done"
	Failed  Outcome = "failed"
	Refused Outcome = "refused"
)

// Stage orders the entries of one call.
func (o Outcome) Stage() int {
	switch o {
	case Begun:
		return 0
	case Applied:
		return 1
	}
	return 2
}

// A Pool is a part of the log with a bound of its own, so that no entry displaces one of another pool.
type Pool string

// The pools.
const (
	Changes   Pool = "changes"   // calls that were allowed
	Refusals  Pool = "refusals"  // calls with a valid token that were not
	Strangers Pool = "strangers" // calls with no valid token
)

// Pools lists them all.
var Pools = []Pool{Changes, Refusals, Strangers}

// Kept is how many entries a pool keeps in etcd. It is cut back to that once it has a tenth more.
func (p Pool) Kept() int {
	if p == Changes {
		return 10_000
	}
	return 1_000
}

// An Entry is one call, at one stage.
type Entry struct {
	ID       string    `json:"id"`
	Pool     Pool      `json:"pool"`
	Time     time.Time `json:"time"`
	Token    string    `json:"token"` // its name
	From     string    `json:"from"`
	Node     string    `json:"node"`
	Action   string    `json:"action"`
	Function string    `json:"function,omitempty"`
	Details  string    `json:"details,omitempty"`
	Outcome  Outcome   `json:"outcome"`
	Reason   string    `json:"reason,omitempty"`
}

// NewID returns an ID that sorts by the time.
func NewID(at time.Time) string {
	return fmt.Sprintf("%016x-%s", at.UnixNano(), strings.ToLower(rand.Text()[:8]))
}

// bounded cuts short what a caller has a say in, and keeps it from passing for further lines.
func (e Entry) bounded() Entry {
	printable := func(r rune) rune {
		if r < ' ' || r > '~' {
			return '?'
		}
		return r
	}
	clip := func(text string, most int) string {
		return strings.Clone(strings.Map(printable, text[:min(len(text), most)]))
	}
	e.Function, e.Details, e.Reason = clip(e.Function, 64), clip(e.Details, 512), clip(e.Reason, 256)
	return e
}

// Merge returns the last stage of each call, oldest call first. It reuses the slice.
func Merge(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.ID, b.ID), b.Outcome.Stage()-a.Outcome.Stage()) })
	applied := map[string]bool{}
	for _, e := range entries {
		applied[e.ID] = applied[e.ID] || e.Outcome == Applied
	}
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return a.ID == b.ID })
	for i, e := range entries {
		if e.Outcome == Failed && applied[e.ID] { // the call failed, yet its change was made
			entries[i].Outcome = Applied
		}
	}
	return entries
}

// Excess takes the tokens' names of a pool's calls, oldest first, and returns the indexes of those
// to drop. They are the oldest of whoever has the most, so a flood displaces no smaller history.
func Excess(tokens []string, keep int) (drop []int) {
	calls := map[string][]int{}
	for i, token := range tokens {
		calls[token] = append(calls[token], i)
	}
	for range len(tokens) - keep {
		var most []int
		for _, own := range calls {
			if len(own) > len(most) || len(own) > 0 && len(own) == len(most) && own[0] < most[0] {
				most = own
			}
		}
		drop = append(drop, most[0])
		calls[tokens[most[0]]] = most[1:]
	}
	return drop
}

type entryKey struct{}

// NewContext returns the context for the call that the entry is about. The entry may be filled in until the call's work begins.
func NewContext(ctx context.Context, e *Entry) context.Context {
	return context.WithValue(ctx, entryKey{}, e)
}

// FromContext returns the entry of the call that ctx belongs to, if it has one.
func FromContext(ctx context.Context) (Entry, bool) {
	if e, ok := ctx.Value(entryKey{}).(*Entry); ok {
		return e.bounded(), true
	}
	return Entry{}, false
}
