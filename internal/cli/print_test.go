package cli

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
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
			{Node: "c", Score: 24000, Terms: []*apiv1.Term{{Name: "room", Value: 8}, {Name: "seconds", Value: 0.5}}},
			{Node: "d", Score: 9000, Terms: []*apiv1.Term{{Name: "room", Value: 4}}},
		},
	})
	// Output:
	//   need:     demand is rising
	//   mode:     lazy, since the parent is near
	//   parents:  a, b
	//   faults:   a
	//   heat:             c      d
	//     room            8      4
	//     seconds         0.5    0
	//     requests saved  24000  9000
}

func Example_explanation() {
	at := timestamppb.New(time.Date(2030, 3, 1, 10, 0, 0, 0, time.Local))
	printExplanation(os.Stdout, &apiv1.ExplainResponse{Events: []*apiv1.Event{{
		Time: at, Kind: "placed", Function: "checkout", Node: "c", Mode: "lazy", Predicted: durationpb.New(time.Second),
		Why: &apiv1.Why{Planner: "a", Need: "demand is rising", Mode: "the parent is near"},
	}, {Time: at, Kind: "serving", Function: "checkout", Node: "c", Took: durationpb.New(1200 * time.Millisecond)}}}, 0)
	// Output:
	// 10:00:00.000  checkout goes to c as a lazy fork, chosen by a
	//   need:     demand is rising
	//   mode:     the parent is near
	//   serving:  predicted after 1.00 s, and took 1.20 s
}

func TestOnlyARevisionThatHasExpiredIsPastItsMaxAge(t *testing.T) {
	for maxAge, past := range map[time.Duration]bool{manifest.Never: false, 2 * time.Hour: false, time.Minute: true} {
		var printed strings.Builder
		cmd := &cobra.Command{}
		cmd.SetOut(&printed)
		asReplicas := &apiv1.Revision{
			Cloned: true, StartTime: durationpb.New(time.Second), MaxAge: durationpb.New(maxAge), Published: timestamppb.New(time.Now().Add(-time.Hour)),
		}
		err := printRevisions(cmd, &apiv1.RevisionsResponse{Revisions: []*apiv1.Revision{asReplicas}}, false)
		if err != nil || strings.Contains(printed.String(), "past its max_age") != past {
			t.Errorf("an hour into a max_age of %v, the list is (%v):\n%s", maxAge, err, &printed)
		}
	}
}
