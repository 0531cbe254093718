package catalog

import "testing"

func TestSiteIsOutOnlyIfAllItsNodesAreTooOld(t *testing.T) {
	view := &View{Members: []Member{{Site: "old", TooOld: true}, {Site: "mixed", TooOld: true}, {Site: "mixed"}}}
	if !view.SiteIsOut("old") || view.SiteIsOut("mixed") {
		t.Errorf("out: old %v, mixed %v", view.SiteIsOut("old"), view.SiteIsOut("mixed"))
	}
}
