package fleet

import (
	"testing"
	"time"

	"github.com/forktree/forktree/internal/plan"
)

type oneHold plan.Hold

func (h oneHold) Current(time.Duration, string) plan.Hold { return plan.Hold(h) }

func TestBuyersGetAnInstanceWhileAHoldNamesADeadNode(t *testing.T) {
	bare := plan.SiteSummary{Function: "f", Want: 1, Rights: 4, Limit: 4, Room: 4}
	storing := plan.SiteSummary{Function: "f", Copy: plan.Whole, Rights: 4, Limit: 4, Room: 4, Spendable: 4}
	in := Input{View: plan.View{
		Functions: []*plan.Function{{Name: "f", Quota: 12, Minted: 12}}, Holds: oneHold{Instances: 1, Nodes: []string{"dead"}},
		Fleet: plan.NewFleet(map[string]string{"a": "bare", "b": "storing", "dead": "lost"}),
	}, Sites: []*Site{
		{Name: "bare", Report: &plan.SiteReport{Nodes: 1, Functions: []plan.SiteSummary{bare}}},
		{Name: "storing", Report: &plan.SiteReport{Nodes: 1, Functions: []plan.SiteSummary{storing}}},
	}}
	in.Map, in.Now = NewMap(in.Sites), time.Hour
	p := New(plan.Default{})
	p.Step(in)
	in.Now += time.Second
	if floor := p.Step(in)[1][0].Outlook.Floor; floor != 1 {
		t.Errorf("the site with the image is to run %d for the buyers of the one without", floor)
	}
}
