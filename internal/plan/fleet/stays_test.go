package fleet

import (
	"testing"

	"github.com/forktree/forktree/internal/plan"
)

func TestInstancesThatOnlyAwaitTheirStreamsMakeNoOtherStay(t *testing.T) {
	site := &counted{SiteSummary: &plan.SiteSummary{Live: 4, Unwanted: 2, Ready: 2, Replacing: 2, Lone: 2}}
	c := census{counted: []*counted{site}, outlook: plan.Outlook{Outgoing: 2}}
	if c.planStays(); site.plan.Outlook.Stay != 1 {
		t.Errorf("%d of the 2 that serve are to stay", site.plan.Outlook.Stay)
	}
}
