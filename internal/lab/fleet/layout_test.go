package fleet

import "testing"

func TestBuyersKnowOfOtherSitesGateways(t *testing.T) {
	s, _ := quietRun(t)
	l := Layout{Nodes: s.Fleet.Nodes(), Port: 7700}
	for _, n := range l.Nodes {
		l.Hosts = append(l.Hosts, n.Name+".example")
	}
	m := &machine{Options: Options{Scenario: s, Layout: l, Load: OwnShare(l, 0), Home: true}}
	if err := m.openOffice(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, n := range l.Nodes {
		if got, want := m.job().Gateways[n.Name], "http://"+n.Name+".example:7700"; got != want {
			t.Errorf("the first node's buyers know %s as %q, want %q", n.Name, got, want)
		}
	}
}
