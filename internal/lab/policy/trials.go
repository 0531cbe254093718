package policy

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tree"
)

// trials are other designs for the product's own choices.
func trials() []Policy {
	trial := func(name, summary string, change func(*plan.Policy)) Policy {
		p := plan.DefaultPolicy()
		change(&p)
		return Policy{Name: name, Summary: summary, Plan: p}
	}
	return []Policy{
		trial("chain", "one stripe, and one child for each parent", func(p *plan.Policy) { p.Stripes = 1 }),
		trial("binary", "one stripe, and two children for each parent", func(p *plan.Policy) { p.Stripes, p.Sites, p.Nodes = 1, binary, binary }),
		trial("stripes-2", "two stripes", func(p *plan.Policy) { p.Stripes = 2 }),
		trial("stripes-4", "four stripes", func(p *plan.Policy) { p.Stripes = 4 }),
		trial("stripes-16", "sixteen stripes", func(p *plan.Policy) { p.Stripes = 16 }),
		trial("pack", "fill a node before the next gets the image", func(p *plan.Policy) { p.Fill = 1 }),
		trial("fill-85", "count on 85% of a node", func(p *plan.Policy) { p.Fill = 0.85 }),
		trial("spread", "give the image to as many nodes as can use it", func(p *plan.Policy) { p.Fill = 0.25 }),
		trial("lead-0", "move images only when they are needed", func(p *plan.Policy) { p.ImageLead = 0 }),
		trial("lead-1500", "move images 1.5 s ahead", func(p *plan.Policy) { p.ImageLead = 1500 * time.Millisecond }),
		trial("lead-3000", "move images 3 s ahead", func(p *plan.Policy) { p.ImageLead = 3 * time.Second }),
	}
}

// binary lets each member send one stream more than its link carries at full speed.
func binary(r tree.Request) tree.Tree {
	for _, members := range [][]tree.Member{r.Sources, r.Joiners} {
		for i := range members {
			members[i].Streams--
		}
	}
	return tree.Striped(r)
}
