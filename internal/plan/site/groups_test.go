package site

import (
	"slices"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

func TestNodeThatIsBrieflySilentStaysAPeer(t *testing.T) {
	g := &group{members: []peer{{name: "a0"}, {name: "a1"}}, lineages: [][]string{{"b0"}, {"b1"}}}
	f := &function{groups: []*group{g}}
	expect := func(now time.Duration, reporting []string, peers []string, stripes int) {
		t.Helper()
		s := &survey{step: &step{Input: Input{View: plan.View{Now: now}}}, function: f, fn: &plan.Function{}}
		for _, name := range reporting {
			s.members = append(s.members, &surveyed{Node: &Node{Name: name}, current: true, NodeReport: &plan.NodeReport{Local: plan.Local{Copy: plan.Arriving}}})
		}
		s.pruneGroups()
		if feed := g.feeds(nil)["a0"]; !slices.Equal(feed.Peers, peers) || len(feed.Parents()) != stripes {
			t.Errorf("at %v a0 has %+v, and should have the peers %v and %d stripes", now, feed, peers, stripes)
		}
	}
	both := []string{"a0", "a1"}
	expect(1*time.Second, both, both[1:], 1)
	expect(2*time.Second, both[:1], both[1:], 2)
	expect(3*time.Second, both, both[1:], 1)
	expect(4*time.Second, both[:1], both[1:], 2)
	expect(7*time.Second, both[:1], nil, 2)
}

func TestALongPathGetsMoreConnections(t *testing.T) {
	for _, c := range []struct{ nodes, useful, want int }{{1, 4, 8}, {1, 300, 16}, {20, 4, 16}, {20, 40, 32}, {20, 300, 64}} {
		g := &group{lineages: make([][]string, 8), imports: slices.Repeat([][]string{{"far0", "far1"}}, 8), importStreams: c.useful}
		for i := range c.nodes {
			g.members = append(g.members, peer{name: string(rune('a' + i))})
		}
		got := 0
		for _, feed := range g.feeds(func(string) string { return "far" }) {
			got += len(slices.DeleteFunc(feed.Stripes, func(sources []string) bool { return len(sources) == 0 }))
		}
		if got != c.want {
			t.Errorf("%d nodes with a use for %d connections have %d, want %d", c.nodes, c.useful, got, c.want)
		}
	}
}
