package netns_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestNewNodeRefusesALoneVoterOnAnotherMachine(t *testing.T) {
	if !testenv.Isolated(t) {
		return
	}
	const accept = "--accept-lone-voter"
	n := startWithArgs(t, []string{accept}, []int{2})
	node := n.Node("s0-n1")
	node.Args = slices.DeleteFunc(node.Args, func(arg string) bool { return arg == accept })
	clustertest.Restart(t, node)
	if err := node.Kill(); err != nil {
		t.Fatal(err)
	}
	if err := os.RemoveAll(node.Dir()); err != nil {
		t.Fatal(err)
	}
	clustertest.Restart(t, node) // the catalog still knows it

	if err := node.Kill(); err != nil {
		t.Fatal(err)
	}
	node.Args = append(node.Args, "--name=newcomer", "--data="+t.TempDir())
	if err := node.Restart(); err != nil {
		t.Fatal(err)
	}
	if err := node.WaitReady(t.Context()); err == nil || !strings.Contains(err.Error(), accept) {
		t.Fatalf("the new node's start ended with %v", err)
	}
	if status, err := n.Node("s0-n0").Client().Members(t.Context(), &apiv1.MembersRequest{}); err != nil || len(status.Members) != 2 {
		t.Fatalf("the members are %v (%v)", status, err)
	}
	node.Args = append(node.Args, accept)
	clustertest.Restart(t, node)
}
