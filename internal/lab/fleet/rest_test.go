package fleet

import (
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func TestRestIsJudgedByEachNodesLatestAnswer(t *testing.T) {
	holding := func(name string, rights int32) *apiv1.NodeStatusResponse {
		return &apiv1.NodeStatusResponse{Name: name, Functions: map[string]*apiv1.FunctionState{"f": {Rights: rights}}}
	}
	m, seen := &machine{}, lastSeen{}
	for i, round := range []struct {
		answer *apiv1.NodeStatusResponse
		want   string
	}{
		{holding("a", 1), "b had not answered"},
		{holding("a", 1), "b had not answered"},
		{holding("b", 1), "rights were moving"},
		{holding("a", 2), "rights were moving"},
		{holding("b", 1), ""},
	} {
		status := &apiv1.StatusResponse{Members: []*apiv1.Member{{Name: "a"}, {Name: "b"}}, Nodes: []*apiv1.NodeStatusResponse{round.answer}}
		if got := m.unrest(seen, status); got != round.want {
			t.Errorf("round %d: %q, want %q", i, got, round.want)
		}
	}
}
