package quota

// inHand is enough rights for a site to begin on a spike while more are on their way.
const inHand = 8

// SiteShare is the most rights that a site keeps unless its own instances need more, since they are stranded if it is lost.
// That is its part by nodes, or a few more if they are no more than a quarter of all.
func SiteShare(rights, nodes, fleetNodes int) int {
	byNodes := (rights*nodes + fleetNodes - 1) / max(1, fleetNodes)
	return max(byNodes, min(inHand, (rights+3)/4))
}
