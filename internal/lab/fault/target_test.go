package fault

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// midFork has two publishers, a0 and b0, each feeding the node next to it.
// a1 has the first half of the image's eight chunks and b1 the second.
func midFork() Fleet {
	whole := []Copy{{Snapshot: "x", Whole: true, Total: 8}}
	part := func(chunks byte) []Copy { return []Copy{{Snapshot: "x", Chunks: snapshot.Bitmap{chunks}, Total: 8}} }
	return Fleet{Sites: []string{"a", "b"}, Nodes: []Node{
		{Name: "a0", Site: "a", Planner: "a1", Publisher: true, Children: 3, BytesSent: 10, Copies: whole, Instances: []string{"i"}},
		{Name: "a1", Site: "a", Planner: "a1", Children: 1, BytesSent: 5, Copies: part(0x0f)},
		{Name: "a2", Site: "a", Planner: "a2"},
		{Name: "b0", Site: "b", Planner: "b0", Publisher: true, LeadsEtcd: true, Children: 2, BytesSent: 20, Copies: whole},
		{Name: "b1", Site: "b", Planner: "b0", Copies: part(0xf0), Instances: []string{"j", "k"}},
	}}
}

const a0, a1, a2, b0, b1 = 0, 1, 2, 3, 4

func TestChoose(t *testing.T) {
	for _, test := range []struct {
		name       string
		change     func([]Node)
		target     scenario.Target
		count      int
		want, note string
	}{
		{"most children", nil, scenario.BusiestParent, 1, "a0", ""},
		{"both publishers, since the parts add up", nil, scenario.BusiestParent, 2, "a0 b0", ""},
		{"not the last whole holder", func(n []Node) { n[a0].Down, n[b1].Copies = true, nil }, scenario.BusiestParent, 1, "a1", ""},
		{"a cut-off holder is no help", func(n []Node) { n[b0].CutOff, n[b1].Copies = true, nil }, scenario.BusiestParent, 1, "b0", ""},
		{"earlier victims are no help", func(n []Node) { n[b1].Copies = nil }, scenario.BusiestParent, 2, "a0 a1", ""},
		{"nobody feeds", func(n []Node) { n[a0].Children, n[a1].Children, n[b0].Children = 0, 0, 0 }, scenario.BusiestParent, 1, "b0", "sent the most"},
		{"one holder left", func(n []Node) { n[a0].Down, n[a1].Down, n[b1].Down = true, true, true }, scenario.BusiestParent, 1, "", "only 0"},
		{"publishers", nil, scenario.Publisher, 3, "a0 b0", "only 2 of 3"},
		{"leader", nil, scenario.Leader, 1, "b0", ""},
		{"not a deposed leader", func(n []Node) { n[b0].CutOff, n[b1].LeadsEtcd = true, true }, scenario.Leader, 1, "b1", ""},
		{"dead leader", func(n []Node) { n[b0].Down = true }, scenario.Leader, 1, "", "only 0"},
		{"the planner that most follow", nil, scenario.Planner, 1, "a1", ""},
		{"planners", nil, scenario.Planner, 2, "a1 b0", ""},
		{"busiest site", nil, scenario.BusiestSite, 1, "a", ""},
		{"a site with something to hit", func(n []Node) { n[b0].Down, n[b1].Down = true, true }, scenario.AnySite, 1, "a", ""},
		{"instances of running nodes", func(n []Node) { n[a0].Down = true }, scenario.AnyInstance, 2, "j k", ""},
		{"all", func(n []Node) { n[a2].Down = true }, scenario.All, 1, "a0 a1 b0 b1", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			fleet := midFork()
			if test.change != nil {
				test.change(fleet.Nodes)
			}
			victims, note := Choose(fleet, test.target, test.count, rand.New(rand.NewPCG(1, 1)))
			var got []string
			for _, v := range victims {
				got = append(got, v.Name)
			}
			slices.Sort(got)
			if strings.Join(got, " ") != test.want || !strings.Contains(note, test.note) || (note == "") != (test.note == "") {
				t.Errorf("chose %v with the note %q; want [%s] and %q", got, note, test.want, test.note)
			}
		})
	}
}

func TestAnyFollowsTheSeed(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(100) {
		first, _ := Choose(midFork(), scenario.AnyNode, 1, rand.New(rand.NewPCG(seed, 0)))
		again, _ := Choose(midFork(), scenario.AnyNode, 1, rand.New(rand.NewPCG(seed, 0)))
		if first[0].Name != again[0].Name {
			t.Fatalf("seed %d chose %s and then %s", seed, first[0].Name, again[0].Name)
		}
		seen[first[0].Name] = true
	}
	if len(seen) != len(midFork().Nodes) {
		t.Errorf("a hundred seeds reached only %v", seen)
	}
}
