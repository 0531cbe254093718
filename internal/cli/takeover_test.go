package cli

import (
	"testing"

	"github.com/forktree/forktree/internal/api/apiv1"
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
