package ops

import (
	"math"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
)

func TestExtremeScaleRequestsSpoilNoLaterOne(t *testing.T) {
	cluster := startEcho(t, local.Config{Sites: []int{3}}, "s0-n0")
	endless := trial.Hold("echo", 2)
	endless.Hold = durationpb.New(math.MaxInt64)
	if result, err := cluster.Client().Scale(t.Context(), endless); err == nil {
		t.Errorf("a hold that overflows ends as %v", result)
	}
	for i, order := range []int64{math.MaxInt64, 0, 1 << 62, 0} {
		request := trial.Hold("echo", 1+i)
		request.Order = order
		if result, err := cluster.Client().Scale(t.Context(), request); result.GetOutcome() != apiv1.OutcomeReady {
			t.Fatalf("request %d, of order %d, ends as %v (%v)", i, order, result, err)
		}
	}
}
