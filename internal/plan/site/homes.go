package site

import (
	"cmp"
	"hash/crc32"
	"slices"
)

// A chain is gathered on a few nodes once it is busy, and an image that is loaded for that takes the cores of a ramp.
// So standby keeps a chain's images together beforehand, if a node's standby memory holds half of them.

// chainPlaces returns standby.Function's Places for each chain that has them.
func (p *step) chainPlaces() map[string][]int {
	places := map[string][]int{}
	for chain, bytes := range p.chainBytes {
		var homes, others []int
		for i, n := range p.Nodes {
			if n.Report.StandbyBytes >= bytes/2 && n.Heat.Room > 0 {
				homes = append(homes, i)
			} else {
				others = append(others, i)
			}
		}
		if len(homes) == 0 {
			continue
		}
		slices.SortFunc(homes, p.inChainsOrder(chain))
		places[chain] = make([]int, len(p.Nodes))
		for place, i := range slices.Concat(homes, others) {
			places[chain][i] = place
		}
	}
	return places
}

// inChainsOrder compares nodes by their indices, differently for each chain.
func (p *step) inChainsOrder(chain string) func(a, b int) int {
	turn := crc32.ChecksumIEEE([]byte(chain))
	return func(a, b int) int { return cmp.Compare(p.Nodes[a].place()^turn, p.Nodes[b].place()^turn) }
}
