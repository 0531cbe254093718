package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestSlowNodesFollowTheSeedAndSparePublishers(t *testing.T) {
	s, err := Load("../../../scenarios/uneven-24.yaml")
	if err != nil {
		t.Fatal(err)
	}
	publishers, draws := [][]string{{"s0-n0", "s2-n5"}}, map[string]bool{}
	for s.Seed = range uint64(20) {
		slow := s.DrawSlowNodes(publishers)
		if len(slow) != 8 || slices.Contains(slow, "s0-n0") || slices.Contains(slow, "s2-n5") || !slices.Equal(slow, s.DrawSlowNodes(publishers)) {
			t.Errorf("seed %d drew %v", s.Seed, slow)
		}
		draws[fmt.Sprint(slow)] = true
	}
	if len(draws) < 2 {
		t.Error("every seed drew the same nodes")
	}
}

func TestImpossibleSlowNodesAndHoldersAreRefused(t *testing.T) {
	for _, test := range []struct{ fleet, start, want string }{
		{"slow_nodes: {count: 3, link_mbit: 10}", "", "at most 2 nodes can be slow"},
		{"slow_nodes: {count: 1}", "", "link_mbit"},
		{"standby_mb: -1", "", "standby_mb"},
		{"", "instances: 4, nodes: 1", "from 2 to 4"},
		{"", "instances: 2, nodes: 3", "hold from 3 to 24"},
		{"", "instances: 2, nodes: 2, where: publishers", "needs where: spread"},
	} {
		_, err := Parse("x.yaml", fmt.Appendf(nil, `{fleet: {sites: [2, 2], %s}, functions: [{name: f, heap_mb: 1, service_ms: 1,
quota: 9, start: {%s}, traffic: {rps: [[0, 1], [1, 1]]}}]}`, test.fleet, test.start))
		if err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
