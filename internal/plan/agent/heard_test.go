package agent

import (
	"testing"

	"github.com/forktree/forktree/internal/plan"
)

// etcd may stop between giving a request its order and recording it.
func TestReplacedRequestIsKnownByItsIDThoughEtcdGaveItsOrder(t *testing.T) {
	h := holds{byFunction: map[string]functionHolds{}}
	h.learn(0, []plan.Hold{{Function: "shop", Order: 1, Instances: 4, ID: "morning"}, {Function: "shop", Order: 2, Instances: 8}})
	if hold, heard := h.withID("morning"); !heard || hold.Order != 1 {
		t.Errorf("a repeat of it would get a new order: %+v", hold)
	}
}
