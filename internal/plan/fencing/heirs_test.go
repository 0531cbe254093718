package fencing

import (
	"slices"
	"strconv"
	"testing"
)

var lacking = Supply{Minted: 1000, Quota: 1000, Room: 1000, Wanted: 1000}

func TestNeededRightsGoToTheEmptiestNodesThatHaveSome(t *testing.T) {
	heirs := []Heir{
		{"full", 4, map[string]int{"f": 4, "idle": 1}},
		{"half", 8, map[string]int{"f": 4}},
		{"low", 8, map[string]int{"f": 1}},
		{"stranger", 8, nil},
	}
	supplies := map[string]Supply{"f": lacking, "idle": {Minted: 9, Quota: 9, Held: 1}}
	for _, c := range []struct {
		rights int
		want   []Bequest
	}{
		{5, []Bequest{{"f", "half", 1}, {"f", "low", 4}}},
		{9, []Bequest{{"f", "half", 3}, {"f", "low", 3}}}, // the next node's, of which three find no room
	} {
		if got := Bequeath(map[string]int{"f": c.rights, "idle": 4}, supplies, heirs); !slices.Equal(got, c.want) {
			t.Errorf("%d rights are dealt as %v, want %v", c.rights, got, c.want)
		}
	}
}

func TestAWillFitsOneTransaction(t *testing.T) {
	rights, supplies, heirs := map[string]int{}, map[string]Supply{}, make([]Heir, 100)
	for i := range heirs {
		rights[strconv.Itoa(i)], supplies[strconv.Itoa(i)] = 50, lacking
		heirs[i] = Heir{strconv.Itoa(i), 64, map[string]int{}}
		for function := range heirs {
			heirs[i].Rights[strconv.Itoa(function)] = 1
		}
	}
	will, named := Bequeath(rights, supplies, heirs), map[string]bool{}
	for _, b := range will {
		named[b.Heir] = true
	}
	if len(will) != MostBequests || len(named) != MostHeirs {
		t.Errorf("it has %d bequests to %d heirs", len(will), len(named))
	}
}
