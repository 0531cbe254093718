package sim

import (
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/quota"
)

const (
	// These two are package node's.
	pingTimeout = 500 * time.Millisecond
	giftRetry   = 20 * time.Millisecond
	// ledgerPoll is how often a call that cannot get through is tried again.
	ledgerPoll = 50 * time.Millisecond
	// hearsayTakes is how late a node that lacks the ledger learns its records from a peer.
	hearsayTakes = 2 * time.Second
)

// A ledger stands in for the catalog: it commits while its leader has a quorum,
// and only for nodes that can reach that leader. Each function keeps its own
// part of the contents.
type ledger struct {
	voters     []*machine
	leader     *machine
	leaderLife int
	ledUntil   time.Duration // when the leader last had a quorum
	busyUntil  time.Duration
	revision   int64 // of the last change to a function's record
	parcelIDs  int
	gifts      int // in the scored window
	requests   []*scaleRequest
}

// openLedger picks voters as a local cluster does: three, over as many sites as there are.
func (w *world) openLedger() {
	l := &w.ledger
	count := 3
	if len(w.machines) < count {
		count = 1
	}
	voters := w.Scenario.Fleet.SpreadNodes(count)
	if w.Costs.FleetRun {
		voters = scenario.FleetVoters(w.Scenario.Fleet.Nodes())
	}
	for _, i := range voters {
		l.voters = append(l.voters, w.machines[i])
	}
	l.leader, l.leaderLife = l.voters[w.Scenario.Rand("ledger").IntN(count)], 1
	w.every(ledgerPoll, nil, func() bool {
		if w.ledgerUp() {
			l.ledUntil = w.now
		} else if at := slices.IndexFunc(l.voters, w.hasQuorum); at >= 0 && w.now >= l.ledUntil+w.Costs.Election {
			l.leader, l.leaderLife = l.voters[at], l.voters[at].lives
		}
		return true
	})
}

// quorumTrip is the round trip from a voter to the nearest one that completes
// its quorum, or never.
func (w *world) quorumTrip(voter *machine) time.Duration {
	trip := never
	for _, other := range w.ledger.voters {
		if (other != voter || len(w.ledger.voters) == 1) && voter.running() && other.running() && w.joined(voter, other) {
			trip = min(trip, voter.roundTrip(other))
		}
	}
	return trip
}

func (w *world) hasQuorum(voter *machine) bool { return w.quorumTrip(voter) != never }

func (w *world) ledgerUp() bool {
	return w.ledger.leader.lives == w.ledger.leaderLife && w.hasQuorum(w.ledger.leader)
}

// reachesLedger allows for a voter that passes calls on to the leader.
func (w *world) reachesLedger(m *machine) bool {
	return !m.lacksLedger && w.ledgerUp() && slices.ContainsFunc(w.ledger.voters, func(voter *machine) bool {
		return voter.running() && w.joined(m, voter) && w.joined(voter, w.ledger.leader)
	})
}

// register is Catalog.register.
func (n *node) register() {
	n.incarnation++
	n.registeredAs, n.unconfirmed, n.fenced = n.incarnation, false, false
	n.listAsDraining(n.machine, false)
}

// transact runs change at the ledger and then done on the node, however long
// that takes. A change that is under way when the node dies still commits.
func (n *node) transact(change, done func()) {
	l := &n.ledger
	if n.unconfirmed || !n.reachesLedger(n.machine) {
		n.after(ledgerPoll, func() { n.transact(change, done) })
		return
	}
	l.busyUntil = max(l.busyUntil, n.now) + n.Costs.LedgerTurn
	n.world.after(l.busyUntil-n.now+n.roundTrip(l.leader)/2+n.Costs.LedgerSync+n.quorumTrip(l.leader), func() {
		switch {
		case n.incarnation != n.registeredAs: // a later life, or fencing, has taken its name
		case !n.ledgerUp():
			n.after(ledgerPoll, func() { n.transact(change, done) })
		default:
			change()
			n.fromLedger(done)
		}
	})
}

// fromLedger runs f on the node once word from the ledger has reached it.
func (n *node) fromLedger(f func()) {
	if !n.reachesLedger(n.machine) {
		n.after(ledgerPoll, func() { n.fromLedger(f) })
		return
	}
	n.after(n.roundTrip(n.ledger.leader)/2, f)
}

// notify is the watch that tells a machine's node of a change.
func (m *machine) notify() {
	if n := m.node; n != nil && !n.syncing {
		n.syncing = true
		n.fromLedger(func() {
			n.syncing = false
			n.syncCatalog()
			n.turn()
		})
	}
}

// loseLedger cuts a machine from the ledger alone, for a time. As in package catalog,
// it then follows the records through any peer that has them, but not its parcels.
func (w *world) loseLedger(m *machine, lasts time.Duration) {
	m.lacksLedger = true
	w.after(lasts, func() {
		m.lacksLedger = false
		m.notify()
	})
	w.every(hearsayTakes, nil, func() bool {
		informed := func(peer *machine) bool { return peer.running() && w.joined(m, peer) && w.reachesLedger(peer) }
		if m.lacksLedger && m.running() && slices.ContainsFunc(w.machines, informed) {
			m.node.syncCatalog()
			m.node.turn()
		}
		return m.lacksLedger
	})
}

func (w *world) notifyAll() {
	for _, m := range w.machines {
		m.notify()
	}
}

// give moves rights, if the ledger answers a ping first.
func (d *deployment) give(to map[string]int, recall bool) {
	d.giving = true
	settle := func() {
		d.syncCatalog()
		d.core.Purse.Settle()
		d.core.Reconcile()
		d.giving = false
		d.node.rules.Touch(d.fn.Name)
		d.turn()
	}
	if !d.reachesLedger(d.machine) {
		d.node.after(pingTimeout, func() { d.giving = false })
		return
	}
	d.node.after(d.roundTrip(d.ledger.leader)+d.quorumTrip(d.ledger.leader), func() {
		to := maps.Clone(to)
		maps.DeleteFunc(to, func(name string, _ int) bool { return name != quota.Nobody && d.named[name].refusesRights() })
		gift, ok := d.core.BeginGift(to, recall)
		if !ok {
			d.giving = false
			return
		}
		var commit func()
		commit = func() {
			if len(d.instances) > d.core.Purse.Usable() {
				d.node.after(giftRetry, commit)
				return
			}
			d.transact(func() { d.spend(d.fn, d.machine, gift) }, settle)
		}
		commit()
	})
}

func (m *machine) refusesRights() bool { return m.fenced || m.draining }

// spend applies a gift, unless one of its parcels is gone or a recipient is fenced or drains.
func (w *world) spend(f *function, from *machine, gift quota.Gift) {
	kept := slices.DeleteFunc(slices.Clone(f.parcels[from.index]), func(p quota.Parcel) bool { return slices.Contains(gift.Spend, p.ID) })
	if len(kept)+len(gift.Spend) != len(f.parcels[from.index]) {
		return
	}
	for name := range gift.To {
		if name != quota.Nobody && w.named[name].refusesRights() {
			return
		}
	}
	f.parcels[from.index] = kept
	w.grant(f, from, gift.Keep)
	for _, name := range slices.Sorted(maps.Keys(gift.To)) {
		if name != quota.Nobody {
			w.grant(f, w.named[name], gift.To[name])
		}
	}
	f.movedAt = w.now
	if score := w.Scenario.Score; w.now-w.zero >= score.From && w.now-w.zero < score.To {
		w.ledger.gifts++
	}
	w.auditRights(f)
}

func (w *world) grant(f *function, to *machine, count int) {
	if count > 0 {
		w.ledger.parcelIDs++
		// Purses keep the slice that they were shown.
		f.parcels[to.index] = append(slices.Clip(f.parcels[to.index]), quota.Parcel{ID: strconv.Itoa(w.ledger.parcelIDs), Count: count})
		to.notify()
	}
}
