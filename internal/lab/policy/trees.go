package policy

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/plan/source"
	"github.com/forktree/forktree/internal/plan/tree"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// star has every node draw evenly on all publishers, which keeps each of their
// uplinks full to the end. It gets as many connections as the product uses.
type star struct{ fullOnly }

func (star) Shape() (stripes, peers int) { return tuning.Stripes, 0 }

func (star) Feed(planned source.Feed, publishers []string) (feed source.Feed) {
	if len(publishers) == 0 {
		return planned
	}
	for stripe := range max(tuning.Stripes, len(publishers)) {
		first := stripe % len(publishers)
		feed.Stripes = append(feed.Stripes, slices.Concat(publishers[first:], publishers[:first]))
	}
	return feed
}

// doubling plans one tree for the whole image. The copy along each edge still
// gets as many connections as the product uses, so that neither one core nor
// one connection's ramp holds it back.
type doubling struct{ fullOnly }

func (doubling) Shape() (stripes, peers int) { return 1, 0 }

func (doubling) Grow(r tree.Request) tree.Tree { return binomial(r) }

// Exporters takes whoever is whole first. The product exports through nodes that are
// still receiving, which here would cost a round.
func (doubling) Exporters(holders, arriving, next []string, _ int) []string {
	if len(holders) > 0 {
		return holders
	}
	soonest := slices.Concat(arriving, next)
	return soonest[:min(1, len(soonest))]
}

func (doubling) Feed(planned source.Feed, _ []string) source.Feed {
	return source.Feed{Stripes: slices.Repeat(planned.Stripes, tuning.Stripes)}
}

// binomial gives each joiner the holder that could finish a copy soonest, so
// the number of holders doubles in every transfer time. Joiners are taken by
// name, which is what ServeFirst relies on.
func binomial(r tree.Request) tree.Tree {
	type holder struct {
		name string
		free time.Duration // when it can begin its next copy
	}
	var holders []*holder
	for _, s := range r.Sources {
		holders = append(holders, &holder{s.Name, time.Duration(s.Streams) * r.Transfer})
	}
	byName := func(a, b tree.Member) int { return strings.Compare(a.Name, b.Name) }
	var edges []tree.Edge
	joiners := r.Joiners
	if len(holders) == 0 && len(joiners) > 0 { // other sites count on the first joiner
		edges = append(edges, tree.Edge{Parent: tree.Outside, Child: joiners[0].Name})
		holders, joiners = append(holders, &holder{name: joiners[0].Name}), joiners[1:]
	}
	for _, j := range slices.SortedFunc(slices.Values(joiners), byName) {
		parent := slices.MinFunc(holders, func(a, b *holder) int {
			return cmp.Compare(a.free+r.RoundTrip(a.name, j.Name), b.free+r.RoundTrip(b.name, j.Name))
		})
		parent.free += r.Transfer
		edges = append(edges, tree.Edge{Parent: parent.name, Child: j.Name})
		holders = append(holders, &holder{j.Name, parent.free + r.RoundTrip(parent.name, j.Name)})
	}
	return slices.Repeat(tree.Tree{edges}, r.Stripes)
}

// A Child is a node that waits for its turn at a doubling parent.
type Child struct {
	Name     string
	SameSite bool // as the parent
}

// ServeFirst orders a doubling parent's children by the size of the subtree
// that waits behind each: other sites first, then by name.
func ServeFirst(a, b Child) int {
	switch {
	case a.SameSite == b.SameSite:
		return strings.Compare(a.Name, b.Name)
	case a.SameSite:
		return 1
	}
	return -1
}
