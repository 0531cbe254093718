package cli

import (
	"os"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/api/apiv1"
)

// The commands themselves are tested in test/e2e.

func Example_tree() {
	const id = "0123456789abcdef"
	printTree(os.Stdout, "checkout", &apiv1.TreeResponse{
		Images: []*apiv1.Image{
			{Snapshot: id, Node: "b", Source: "a", Whole: true},
			{Snapshot: id, Node: "c", Source: "b", Lazy: true, ChunksHere: 1, Chunks: 4},
			{Snapshot: id, Node: "d", Source: "a", Whole: true, Standby: true},
			{Snapshot: id, Node: "x", Source: "y", Whole: true}, // a ring
			{Snapshot: id, Node: "y", Source: "x", Whole: true},
		},
		Instances: []*apiv1.Instance{
			{Snapshot: id, Node: "b", ParentNode: "a", Mode: "full", Ready: true},
			{Snapshot: id, Node: "b", ParentNode: "b", Mode: "local", Ready: true},
			{Snapshot: id, Node: "c", ParentNode: "b", Mode: "lazy"},
		},
	})
	// Output:
	// checkout, snapshot 0123456789ab: 3 instances
	// a        no image in memory   no instances
	// ├─ b     full fork            1 full, 1 local
	// │  └─ c  lazy fork, 25% here  1 starting
	// └─ d     standby copy         no instances
	// x        full fork            no instances
	// └─ y     full fork            no instances
}

func Example_why() {
	printWhy(os.Stdout, &apiv1.Why{
		Need: "demand is rising", Mode: "lazy, since the parent is near", Parents: []string{"a", "b"}, LazyParent: "a",
		Candidates: []*apiv1.Rating{
			{Node: "c", Score: 1.5, Terms: []*apiv1.Term{{Name: "room", Value: 2}, {Name: "age", Value: -0.5}}},
			{Node: "d", Score: 1, Terms: []*apiv1.Term{{Name: "room", Value: 1}}},
		},
	})
	// Output:
	//   need:     demand is rising
	//   mode:     lazy, since the parent is near
	//   parents:  a, b
	//   faults:   a
	//   heat:      c      d
	//     room     +2.00  +1.00
	//     age      -0.50  +0.00
	//     = score  +1.50  +1.00
}

func Example_explanation() {
	at := timestamppb.New(time.Date(2030, 3, 1, 10, 0, 0, 0, time.Local))
	printExplanation(os.Stdout, &apiv1.ExplainResponse{Events: []*apiv1.Event{{
		Time: at, Kind: "placed", Function: "checkout", Node: "c", Mode: "lazy",
		Why: &apiv1.Why{Planner: "a", Need: "demand is rising", Mode: "the parent is near"},
	}}}, 0)
	// Output:
	// 10:00:00.000  checkout goes to c as a lazy fork, chosen by a
	//   need:     demand is rising
	//   mode:     the parent is near
}
