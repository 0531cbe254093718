package dispatch

import "github.com/forktree/forktree/internal/plan/quota"

// The purse is under the same lock as the instances, so that no fork can spend
// a right between the decision to give it away and its being set aside.

// SetRights takes the node's parcels as the ledger shows them.
func (p *Pool) SetRights(parcels []quota.Parcel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Purse.Sync(parcels)
	p.rules.Reconcile()
}

// BeginGift sets rights aside: unused ones, or with recall any that no held
// total needs, whose instances then retire. The gift may go to the ledger once Covered.
func (p *Pool) BeginGift(to map[string]int, recall bool) (quota.Gift, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rules.BeginGift(to, recall)
}

// Covered reports whether every live process has a right that is not set aside.
func (p *Pool) Covered() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.processes() <= p.rules.Purse.Usable()
}

// EndGift follows a SetRights that shows the gift's final outcome.
func (p *Pool) EndGift() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.rules.Purse.Settle()
	p.rules.Reconcile()
}
