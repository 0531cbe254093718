package api

import (
	"fmt"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

func TestUnfitNodesAreCountedByRoomAndGroupedByReason(t *testing.T) {
	var members []catalog.Member
	var answers []*apiv1.FitResponse
	for i, why := range []string{"", "", "kernel", "cpu", "cpu", "cpu", "cpu"} {
		members = append(members, catalog.Member{Name: fmt.Sprint("n", i), Site: fmt.Sprint(i / 4), Room: 1 + i/2})
		answers = append(answers, &apiv1.FitResponse{Node: members[i].Name, Unfit: why})
	}
	const want = "5 of 7 nodes, with 87% of the fleet's room, cannot run this snapshot and will only pass its requests on; " +
		"1 of 2 sites have no node that can; 1 more did not say in time\n  n3, n4, n5 and 1 more: cpu\n  n2: kernel"
	if got := describeUnfit(members, answers[1:], 1); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	if got := describeUnfit(members[:2], answers[:2], 0); got != "" {
		t.Errorf("a fleet that fits gives %q", got)
	}
}
