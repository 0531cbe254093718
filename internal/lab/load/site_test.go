package load

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestASiteIsLeftWhenItsHomeIsUnlessAnotherNodeAnswers(t *testing.T) {
	for answers, want := range map[bool]int{false: 39, true: 0} {
		g := stillGenerator(t, 7)
		g.home.owed, g.home.quietSince = 1, time.Second
		for now := time.Second; now <= time.Second+scenario.MaxSilence; now += tick {
			if g.watchSite(now); answers && g.open > 0 {
				g.site.hear(g.nodes[20])
			}
			g.site.hear(g.nodes[100]) // of another site
		}
		if got := g.avoided(); got != want || g.open != witnesses {
			t.Errorf("if a neighbour answers (%t), %d nodes are avoided after %d checks", answers, got, g.open)
		}
	}
}
