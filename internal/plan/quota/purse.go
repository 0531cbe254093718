// Package quota keeps a function's instances within its quota, by escrow.
//
// The quota exists as rights, in parcels that nodes own. The catalog's ledger
// sees to it that the parcels sum to the quota. A node runs no more instances
// than it has usable rights, and stops counting a right before it asks the
// ledger to move it. No clock and no planner has a part in that argument:
// planners only suggest where unused rights should go.
package quota

import (
	"maps"
	"slices"
)

// A Parcel is some rights under one key of the ledger.
type Parcel struct {
	ID    string
	Count int
}

// Nobody is the recipient of rights that are destroyed, after a quota is lowered.
const Nobody = ""

// The most that one ledger transaction can take.
const MaxRecipients, maxSpend = 100, 100

// A Gift is one ledger transaction. It takes effect only if every parcel in
// Spend still exists.
type Gift struct {
	Spend []string
	Keep  int
	To    map[string]int
}

// A Purse is one node's rights for one function. Call Sync with each new view
// of the ledger. To move rights call Give, wait until no more than Usable
// instances are left, run the transaction until its outcome is certain, call
// Sync, then Settle.
//
// The zero value is ready to use. A restarted node may count all it finds: the
// catalog fences off any gift that its previous life left in flight.
type Purse struct {
	parcels []Parcel
	gift    *Gift // begun and not settled
	given   int   // the sum of gift.To
}

// Sync records the node's parcels as the ledger last showed them.
func (p *Purse) Sync(parcels []Parcel) { p.parcels = parcels }

// Held is what the ledger has in the node's name.
func (p *Purse) Held() int {
	held := 0
	for _, parcel := range p.parcels {
		held += parcel.Count
	}
	return held
}

// Usable is how many instances the node may run.
func (p *Purse) Usable() int {
	usable := p.Held()
	if p.gift != nil && p.holdsAny(p.gift.Spend) {
		usable -= p.given
	}
	return max(0, usable)
}

// Give begins a gift, cut down to what inUse instances leave over. Rights for
// Nobody are taken from those too. It fails if a gift is under way
// or there is nothing to do.
func (p *Purse) Give(to map[string]int, inUse int) (Gift, bool) {
	if p.gift != nil {
		return Gift{}, false
	}
	gift := Gift{To: map[string]int{}}
	for _, parcel := range p.parcels[:min(maxSpend, len(p.parcels))] {
		gift.Spend, gift.Keep = append(gift.Spend, parcel.ID), gift.Keep+parcel.Count
	}
	given := 0
	for _, name := range slices.Sorted(maps.Keys(to)) {
		count := min(to[name], gift.Keep)
		if name != Nobody {
			count = min(count, p.Held()-given-inUse)
		}
		if count > 0 && len(gift.To) < MaxRecipients {
			gift.To[name], gift.Keep, given = count, gift.Keep-count, given+count
		}
	}
	if given == 0 {
		return Gift{}, false
	}
	p.gift, p.given = &gift, given
	return gift, true
}

// Settle ends the gift, whether it took effect or certainly never will.
func (p *Purse) Settle() { p.gift, p.given = nil, 0 }

func (p *Purse) holdsAny(ids []string) bool {
	return slices.ContainsFunc(p.parcels, func(parcel Parcel) bool { return slices.Contains(ids, parcel.ID) })
}
