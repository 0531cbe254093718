package fencing

import (
	"maps"
	"slices"
)

// One transaction of the ledger takes a node's rights, and can name so many heirs in so many bequests.
const MostHeirs, MostBequests = 16, 256

// An Heir is a node that is thought to be alive.
type Heir struct {
	Node   string
	Room   int
	Rights map[string]int // by function
}

// A Bequest is some of a fenced node's rights, and where they go.
type Bequest struct {
	Function, Heir string
	Count          int
}

// Bequeath deals the rights that demand needs to the heirs, so that instances start all over the fleet
// without waiting for the planners. Those that have rights of a function can use more, and the emptiest get them.
// The heirs' Rights grow by what they are given. What is not dealt goes to the lead.
func Bequeath(rights map[string]int, supplies map[string]Supply, heirs []Heir) (bequests []Bequest) {
	named := map[string]bool{}
	for _, function := range slices.Sorted(maps.Keys(rights)) {
		if supplies[function].Shortage() == 0 || len(bequests)+MostHeirs > MostBequests {
			continue
		}
		dealt := map[string]int{}
		for range rights[function] {
			var emptiest *Heir
			for i := range heirs {
				h := &heirs[i]
				if held := h.Rights[function]; held == 0 || held >= h.Room || len(named) == MostHeirs && !named[h.Node] {
					continue
				}
				if emptiest == nil || h.Rights[function]*emptiest.Room < emptiest.Rights[function]*h.Room {
					emptiest = h
				}
			}
			if emptiest == nil {
				break
			}
			named[emptiest.Node] = true
			emptiest.Rights[function]++
			dealt[emptiest.Node]++
		}
		for _, heir := range slices.Sorted(maps.Keys(dealt)) {
			bequests = append(bequests, Bequest{function, heir, dealt[heir]})
		}
	}
	return bequests
}
