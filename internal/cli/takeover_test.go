package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func TestTakeoverEndsWhenNoReplacedRevisionRuns(t *testing.T) {
	for name, c := range map[string]struct {
		list []*apiv1.Revision
		want bool
	}{
		"not heard of yet": {[]*apiv1.Revision{{Number: 1, Percent: 100, Instances: 2}}, false},
		"the old one runs": {[]*apiv1.Revision{{Number: 2, Percent: 100, Instances: 2}, {Number: 1, Instances: 1}}, false},
		"replaced":         {[]*apiv1.Revision{{Number: 2, Percent: 100, Instances: 2}, {Number: 1}}, true},
		"split":            {[]*apiv1.Revision{{Number: 2, Percent: 10}, {Number: 1, Percent: 90, Instances: 2}}, true},
	} {
		if got := tookOver(c.list, 2); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestWaitForAMoveOutlastsNodesThatDoNotAnswer(t *testing.T) {
	behind := &apiv1.RevisionsResponse{Laggards: []*apiv1.Laggard{{Node: "a", MayServe: true}}}
	harmless := &apiv1.RevisionsResponse{Laggards: []*apiv1.Laggard{{Node: "a", Silent: true}}}
	answers := []*apiv1.RevisionsResponse{nil, behind, nil, harmless}
	list, err := awaitMove(t.Context(), behind, time.Minute, func(context.Context) (next *apiv1.RevisionsResponse, err error) {
		if next, answers = answers[0], answers[1:]; next == nil {
			err = errors.New("no node of the cluster answers")
		}
		return next, err
	})
	if list != harmless || err != nil {
		t.Errorf("the wait ended with %v, %v", list, err)
	}
}
