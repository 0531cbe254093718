package scenario

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

// A Node is one machine of the fleet.
type Node struct {
	Name      string // "s0-n0"
	Site      string // "s0"
	SiteIndex int
}

// SiteName is the name of the site at an index of Fleet.Sites.
func SiteName(site int) string { return "s" + strconv.Itoa(site) }

// Nodes lists the fleet, site after site. A node's place in this list is its
// index in arrivals and in records.
func (f Fleet) Nodes() []Node {
	nodes := make([]Node, 0, f.NodeCount())
	for site, size := range f.Sites {
		name := SiteName(site)
		for i := range size {
			nodes = append(nodes, Node{Name: name + "-n" + strconv.Itoa(i), Site: name, SiteIndex: site})
		}
	}
	return nodes
}

// NodeCount is the size of the fleet.
func (f Fleet) NodeCount() int { return f.FirstNode(len(f.Sites)) }

// FirstNode is the index of a site's first node.
func (f Fleet) FirstNode(site int) int {
	first := 0
	for _, size := range f.Sites[:site] {
		first += size
	}
	return first
}

// SpreadNodes returns the nodes of n instances laid one a node and evenly over
// the sites. The first two lie in two sites where there are two, so they suit
// as publishers. Beyond the size of the fleet the list starts again.
func (f Fleet) SpreadNodes(n int) []int {
	var order []int
	for depth, total := 0, f.NodeCount(); len(order) < min(n, total); depth++ {
		first := 0
		for _, size := range f.Sites {
			if depth < size {
				order = append(order, first+depth)
			}
			first += size
		}
	}
	nodes := make([]int, n)
	for i := range nodes {
		nodes[i] = order[i%len(order)]
	}
	return nodes
}

// FleetVoters are the nodes that embed etcd in a run on many machines: the last
// of each of the three quietest sites, so that none is its site's first choice
// of planner.
func FleetVoters(nodes []Node) (voters []int) {
	const quorumSize = 3
	last := len(nodes) - 1
	for i := last; i >= 0 && len(voters) < quorumSize; i-- {
		if i == last || nodes[i].Site != nodes[i+1].Site {
			voters = append(voters, i)
		}
	}
	switch {
	case len(voters) == quorumSize:
		return voters
	case len(nodes) >= quorumSize:
		return []int{last, last - 1, 0}
	}
	return []int{last}
}

// Rand returns the random source for one purpose, such as a function's
// keys. Sources for different purposes are independent, so adding a draw in
// one place never shifts the draws of another.
func (s *Scenario) Rand(purpose string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(purpose))
	return rand.New(rand.NewPCG(mix(s.Seed), mix(h.Sum64())))
}

// EventRand draws the victims of the event at an index, alike on every test bed.
func (s *Scenario) EventRand(index int) *rand.Rand { return s.Rand("event " + strconv.Itoa(index)) }

// mix is the SplitMix64 step. It keeps neighbouring seeds from giving
// neighbouring generator states.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// SiteRTTs draws the round trip between each pair of sites. The matrix is
// symmetric, and its diagonal is the round trip inside a site.
func (s *Scenario) SiteRTTs() [][]time.Duration {
	r := s.Rand("round trips")
	n := len(s.Fleet.Sites)
	rtt := make([][]time.Duration, n)
	for a := range rtt {
		rtt[a] = make([]time.Duration, n)
		rtt[a][a] = s.Fleet.NodeRTT
		for b := range a {
			d := s.Fleet.MinSiteRTT + time.Duration(r.Int64N(int64(s.Fleet.MaxSiteRTT-s.Fleet.MinSiteRTT)+1))
			rtt[a][b], rtt[b][a] = d, d
		}
	}
	return rtt
}

// DataSeed draws the seed of a function's data. It fits in 31 bits, so any
// guest language can parse it.
func (s *Scenario) DataSeed(function string) uint64 {
	return uint64(s.Rand("data of " + function).Int32())
}

// SiteShares is the part of a function's traffic that enters at each site.
func (s *Scenario) SiteShares(function int) []float64 {
	shares := make([]float64, len(s.Fleet.Sites))
	var sum float64
	for site := range shares {
		shares[site] = math.Pow(float64(site+1), -s.Functions[function].Traffic.SiteSkew)
		sum += shares[site]
	}
	for site := range shares {
		shares[site] /= sum
	}
	return shares
}
