package quota

import "github.com/forktree/forktree/internal/plan/share"

// inHand is enough rights for a site to begin on a spike while more are on their way.
const inHand = 8

// SiteShare is the most rights that a site keeps unless its own instances need more, since they are stranded if it is lost.
// That is its part by nodes, or a few more if they are no more than a quarter of all.
func SiteShare(rights, nodes, fleetNodes int) int {
	byNodes := (rights*nodes + fleetNodes - 1) / max(1, fleetNodes)
	return max(byNodes, min(inHand, (rights+3)/4))
}

// A Site is what SiteShares goes by.
type Site struct {
	Nodes, Room int
	Needed      int // rights, for its own instances
}

// SiteShares is each site's SiteShare while no more than the expendable rights would be lost with it.
// Otherwise no site gets more than the one that needs most, whose loss is the worst in any case. What that frees goes
// to the rest by their nodes, as a lost site's buyers do.
func SiteShares(rights, expendable int, sites []Site) []int {
	nodes, most := 0, max(1, expendable)
	for _, s := range sites {
		nodes, most = nodes+s.Nodes, max(most, s.Needed)
	}
	most = max(most, (rights+len(sites)-1)/max(1, len(sites)))
	shares, claims, freed := make([]int, len(sites)), make([]share.Claim, len(sites)), 0
	for i, s := range sites {
		byNodes := SiteShare(rights, s.Nodes, nodes)
		shares[i] = min(byNodes, most)
		claims[i], freed = share.Claim{Cap: min(most, s.Room) - shares[i], Weight: float64(s.Nodes)}, freed+byNodes-shares[i]
	}
	for i, more := range share.Divide(freed, claims) {
		shares[i] += more
	}
	return shares
}
