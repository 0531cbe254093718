package quota

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Nodes see the ledger late, fork whenever their purse lets them, and give at
// any moment. The instances must never outnumber the rights.
func TestPursesNeverExceedTheQuota(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type node struct {
			Purse
			ledger    []Parcel
			views     [][]Parcel // that it has yet to see, oldest first
			instances int
			gift      *Gift
			committed bool
		}
		nodes := map[string]*node{"a": {}, "b": {}, "c": {}}
		minted, serial := 12, 0
		credit := func(n *node, count int) {
			serial++
			n.ledger = append(slices.Clone(n.ledger), Parcel{fmt.Sprint(serial), count})
			n.views = append(n.views, n.ledger)
		}
		credit(nodes["a"], minted)
		names := []string{"a", "b", "c"}
		pick := func(t *rapid.T) *node { return nodes[rapid.SampledFrom(names).Draw(t, "node")] }
		t.Repeat(map[string]func(*rapid.T){
			"fork": func(t *rapid.T) { n := pick(t); n.instances = max(n.instances, n.Usable()) },
			"exit": func(t *rapid.T) { n := pick(t); n.instances /= 2 },
			"see": func(t *rapid.T) {
				if n := pick(t); len(n.views) > 0 {
					n.Sync(n.views[0])
					n.views = n.views[1:]
				}
			},
			"give": func(t *rapid.T) {
				n, to := pick(t), rapid.SampledFrom(append([]string{Nobody}, names...)).Draw(t, "to")
				if gift, ok := n.Give(map[string]int{to: rapid.IntRange(1, 12).Draw(t, "count")}, n.instances); ok {
					n.gift = &gift
				}
			},
			"commit": func(t *rapid.T) {
				n := pick(t)
				if n.gift == nil || n.committed || n.instances > n.Usable() {
					return
				}
				n.ledger = slices.DeleteFunc(slices.Clone(n.ledger), func(p Parcel) bool { return slices.Contains(n.gift.Spend, p.ID) })
				credit(n, n.gift.Keep)
				for to, count := range n.gift.To {
					if to == Nobody {
						minted -= count
					} else {
						credit(nodes[to], count)
					}
				}
				n.committed = true
			},
			"settle": func(t *rapid.T) {
				if n := pick(t); n.committed {
					n.Sync(n.ledger)
					n.Settle()
					n.views, n.gift, n.committed = nil, nil, false
				}
			},
			"": func(t *rapid.T) {
				if running := nodes["a"].instances + nodes["b"].instances + nodes["c"].instances; running > minted {
					t.Fatalf("%d instances on %d rights", running, minted)
				}
			},
		})
	})
}

func TestRebalanceComesToRest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accounts := make([]Account, rapid.IntRange(1, 20).Draw(t, "accounts"))
		index := map[string]int{}
		for i := range accounts {
			held := rapid.IntRange(0, 40).Draw(t, "held")
			accounts[i] = Account{
				Name: fmt.Sprint(i), Held: held, Used: rapid.IntRange(0, min(held, 8)).Draw(t, "used"),
				Needed: rapid.IntRange(0, 8).Draw(t, "needed"), Useful: 8 * rapid.IntRange(0, 1).Draw(t, "holder"), Room: 8,
			}
			index[accounts[i].Name] = i
		}
		for round := 0; ; round++ {
			moves := Rebalance(accounts, nil)
			if len(moves) == 0 {
				return
			}
			if round == 2 {
				t.Fatalf("still moving %v", moves)
			}
			for _, m := range moves {
				from := &accounts[index[m.From]]
				if from.Held -= m.Count; from.Held < from.Used {
					t.Fatalf("%+v takes rights that are in use", m)
				}
				accounts[index[m.To]].Held += m.Count
			}
		}
	})
}
