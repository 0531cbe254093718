package fleet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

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

func TestNodesOfOneMachineHavePortsOfTheirOwn(t *testing.T) {
	s, _ := quietRun(t)
	for hosts, want := range map[string]string{
		"a+0 a+1 b b+3": "http://b:7724",
		"a a+0 b c":     "",
		"a a b c":       "",
		"a+x b c d":     "",
		"a+-1 b c d":    "",
	} {
		path := filepath.Join(t.TempDir(), "hosts")
		if err := os.WriteFile(path, []byte(hosts), 0o644); err != nil {
			t.Fatal(err)
		}
		if l, err := ReadLayout(s, path, 7700); l.gateways()["s1-n1"] != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %v, %v", hosts, l.gateways(), err)
		}
	}
}

func TestPartsGetEqualCoresOfTheirOwn(t *testing.T) {
	set := func(cores ...int) (s unix.CPUSet) {
		for _, core := range cores {
			s.Set(core)
		}
		return s
	}
	if got, _ := shareCores(set(1, 4, 5, 70, 71), 2); !slices.Equal(got, []unix.CPUSet{set(1, 4), set(5, 70)}) {
		t.Errorf("got %v", got)
	}
	if _, err := shareCores(set(1), 2); err == nil {
		t.Error("two parts were given one core")
	}
}

func TestAMachinesFileHoldsAllItsParts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "summary")
	var joined []byte
	for _, node := range []string{"s0-n0", "s0-n1"} {
		if err := WriteFile(path, Summary{Node: node}); err != nil {
			t.Fatal(err)
		}
		packed, _ := os.ReadFile(path)
		joined = append(joined, packed...)
	}
	os.WriteFile(path, joined, 0o644)
	if got, err := ReadFiles[Summary]([]string{path}); err != nil || len(got) != 2 || got[1].Node != "s0-n1" {
		t.Errorf("read %d summaries, %v", len(got), err)
	}
	os.WriteFile(path, joined[:len(joined)-5], 0o644)
	if _, err := ReadFiles[Summary]([]string{path}); err == nil {
		t.Error("a file that was cut short was read")
	}
}
