package policy

import (
	"math"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestHoldersGoBySizeAndInstancesByTraffic(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/onsale-200.yaml")
	if err != nil {
		t.Fatal(err)
	}
	placed, onNode := Policy{}.Start(s, [][]string{{"s0-n7", "s39-n1"}})[0], map[string]int{}
	for _, node := range placed {
		onNode[node]++
	}
	if len(placed) != 160 || len(onNode) != 56 || onNode["s0-n7"] == 0 || onNode["s39-n1"] == 0 {
		t.Fatalf("%d instances on %d nodes: %v", len(placed), len(onNode), onNode)
	}
	holders, instances := map[int]float64{}, map[int]float64{}
	for _, n := range s.Fleet.Nodes() {
		holders[n.SiteIndex] += float64(min(1, onNode[n.Name]))
		instances[n.SiteIndex] += float64(onNode[n.Name])
	}
	for site, share := range s.SiteShares(0) {
		if math.Abs(holders[site]-1-16*float64(s.Fleet.Sites[site])/200) >= 1 || math.Abs(instances[site]-160*share) >= 1.5 {
			t.Errorf("site %d has %g instances on %g nodes", site, instances[site], holders[site])
		}
	}
}
