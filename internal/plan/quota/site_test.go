package quota

import (
	"slices"
	"strconv"
	"testing"
)

func TestSpareRightsLieWhereTheySurviveALostSite(t *testing.T) {
	for name, c := range map[string]struct {
		sites []Account
		want  []int
	}{
		"only one site has the image": {
			[]Account{{Held: 64, Useful: 64, Room: 64}, {Room: 64}, {Room: 64}, {Room: 64}}, []int{16, 16, 16, 16},
		},
		"the busiest site keeps only what it needs": {
			[]Account{
				{Held: 31, Used: 20, Needed: 22, Useful: 64, Room: 64},
				{Held: 11, Useful: 8, Room: 64}, {Held: 11, Useful: 8, Room: 64}, {Held: 11, Useful: 8, Room: 64},
			}, []int{22, 14, 14, 14},
		},
		"the others have no room": {
			[]Account{{Held: 64, Useful: 64, Room: 1000}, {}, {}, {}}, []int{64, 0, 0, 0},
		},
	} {
		for i := range c.sites {
			c.sites[i].Name, c.sites[i].Share = strconv.Itoa(i), SiteShare(64, 8, 32)
		}
		moves := Rebalance(c.sites, nil)
		var got []int
		for i := range c.sites {
			site := &c.sites[i]
			site.Held = Left(site.Name, site.Held, moves)
			for _, m := range moves {
				if m.To == site.Name {
					site.Held += m.Count
				}
			}
			got = append(got, site.Held)
		}
		if again := Rebalance(c.sites, nil); !slices.Equal(got, c.want) || len(again) > 0 {
			t.Errorf("%s: the sites hold %v, want %v, and then move %v", name, got, c.want, again)
		}
	}
}

func TestNoSiteKeepsMoreThanTheOthersCanSpareUnlessOneNeedsIt(t *testing.T) {
	sites := []Site{{Nodes: 20, Room: 160, Needed: 10}, {Nodes: 10, Room: 80, Needed: 35}, {Nodes: 6, Room: 48}, {Nodes: 4, Room: 32}}
	for expendable, want := range map[int][]int{70: {50, 25, 15, 10}, 40: {40, 30, 18, 12}, -5: {35, 33, 19, 13}} {
		if got := SiteShares(100, expendable, sites); !slices.Equal(got, want) {
			t.Errorf("if %d of 100 rights may be lost, the shares are %v, want %v", expendable, got, want)
		}
	}
}

func TestALittleLessThanItsShareOfSpareRightsMovesNone(t *testing.T) {
	for needed, moves := range map[int]bool{30: false, 39: true} {
		sites := []Account{{Name: "a", Held: 42, Needed: 36, Useful: 64, Room: 64, Share: 40}, {Name: "b", Held: 38, Needed: needed, Useful: 64, Room: 64, Share: 40}}
		if got := Rebalance(sites, nil); len(got) > 0 != moves {
			t.Errorf("for a site that has 38 and needs %d: %v", needed, got)
		}
	}
}
