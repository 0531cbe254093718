package fleet

import "github.com/forktree/forktree/internal/plan/quota"

// A lost site's buyers move to the others at once, and its rights are stranded. journal/decisions/lost-site.md has the evidence.

func (c *census) nodesOf(s *counted) int { return c.Sites[s.index].Report.Nodes }

func (c *census) nodes() (nodes int) {
	for _, s := range c.counted {
		nodes += c.nodesOf(s)
	}
	return nodes
}

// limitExposure keeps the rights that a site can do without in the other sites, where they would survive its loss.
func (c *census) limitExposure(accounts []quota.Account) {
	nodes := c.nodes()
	for i, s := range c.counted {
		accounts[i].Share = quota.SiteShare(c.outlook.FleetHeld, c.nodesOf(s), nodes)
	}
}
