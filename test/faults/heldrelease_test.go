package faults_test

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func TestReleaseWaitsWhileMostInstancesAwaitTheOneBefore(t *testing.T) {
	const slow = "s0-n2"
	r := newReleaseRig(t, fleet(3, 1), 8)
	first := r.deploy()
	r.hold(checkout, slow)
	second := r.releaseSlowly(slow, first, 8)
	r.refresh(1000)
	copying := func(i *apiv1.Image) bool { return i.Snapshot == second.Snapshot && !i.Whole }
	if images := r.status(slow).GetImages(); slices.ContainsFunc(images, copying) {
		t.Errorf("revision 3 was published while %s had %v", slow, images)
	}
}
