package route

import (
	"fmt"
	"slices"
	"testing"
)

func TestBondGivesWayAStepAtATime(t *testing.T) {
	for name, c := range map[string]struct {
		instance string
		troubles []Trouble // the last one repeats
		want     []string
	}{
		"nobody has the revision":   {"i", []Trouble{Elsewhere}, []string{"home 2", " 2", "home 2", " 2", " 2", " 0", " 0", " 0"}},
		"the revision is just busy": {"", []Trouble{NotRun, Elsewhere}, []string{" 2", " 2", "home 2", " 2", " 2", " 2", " 2"}},
		"the buyer's node is dead":  {"", []Trouble{Elsewhere, NotRun, Elsewhere}, []string{" 2", "home 2", " 2", " 2", " 0", " 0"}},
	} {
		a := Attempts{Origin: Client, Bond: &Bond{Instance: c.instance, Node: "home", Revision: 2}}
		var tries []string
		for a.Begin() {
			trouble := c.troubles[min(len(tries), len(c.troubles)-1)]
			tries = append(tries, fmt.Sprint(a.Bond.Names(), " ", a.Bond.Revision))
			a.Failed(trouble)
		}
		if !slices.Equal(tries, c.want) {
			t.Errorf("%s: the tries were %q", name, tries)
		}
	}
}

func TestBondThatInsistsIsRefusedWithItsRevision(t *testing.T) {
	a := Attempts{Origin: Client, Bond: &Bond{Instance: "i", Node: "home", Revision: 2, Insists: true}}
	for a.Begin() {
		a.Failed(Elsewhere)
	}
	if a.Bond.Instance != "" || a.Bond.Revision != 2 {
		t.Errorf("after its last try the bond is %+v", a.Bond)
	}
}

func TestOnlyTheEntryLetsABondGiveWay(t *testing.T) {
	a := Attempts{Origin: SameSite, Bond: &Bond{Instance: "i"}}
	if worst, again := a.Failed(Elsewhere); !worst || again || !a.Bond.Tied() {
		t.Errorf("told: %v, again: %v, %+v", worst, again, a.Bond)
	}
}
