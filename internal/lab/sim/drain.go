package sim

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	rules "github.com/forktree/forktree/internal/plan/node"
)

// These, and the behaviour in this file, mirror package node's drain.go.
const drainPoll, drainTimeout = 20 * time.Millisecond, 30 * time.Second

// stop is SIGTERM. Its mender starts the node again, once it has exited.
func (n *node) stop() (mend func()) {
	n.enter(rules.Replacing)
	n.after(drainTimeout, n.exit)
	if len(n.recipients()) == 0 {
		n.exit()
	} else {
		n.transact(func() { n.listAsDraining(n.machine, true) }, func() {})
		n.after(2*rules.PlanningRound, n.unlist)
	}
	return func() {
		n.unfinished++
		n.every(drainPoll, nil, func() bool {
			if n.dead {
				n.restart(n.machine)
				n.unfinished--
			}
			return !n.dead
		})
	}
}

func (n *node) enter(p rules.Phase) {
	n.phase = max(n.phase, p)
	n.wake()
}

// until runs next once done holds, or patience has run out.
func (n *node) until(patience time.Duration, done func() bool, next func()) {
	deadline := n.now + patience
	n.every(drainPoll, n, func() bool {
		over := done() || n.now >= deadline
		if over {
			next()
		}
		return !over
	})
}

func (n *node) unlist() {
	n.until(rules.ImagePatience, func() bool { return !n.rules.Expecting() }, n.awaitRelief)
}

func (n *node) awaitRelief() {
	relieved := n.rules.WatchRelief()
	n.until(drainTimeout, func() bool { return relieved(n.age()) }, func() {
		n.enter(rules.Unlisted)
		n.after(rules.PlanningRound, func() {
			n.enter(rules.Empty)
			patientUntil := n.now + rules.WholeQuotaPatience
			n.until(drainTimeout, func() bool { return n.shed(n.now < patientUntil) }, func() {
				n.until(rules.ImagePatience, func() bool { return len(n.served) == 0 }, n.exit)
			})
		})
	})
}

// shed gives unused rights away, and reports whether the node has nothing left that it could hand over.
// While it is patient, it does not give up on a function's whole quota.
func (n *node) shed(patient bool) (done bool) {
	done = true
	recipients := n.recipients()
	for _, d := range n.deployments {
		stuck := len(recipients) == 0 || !n.reachesLedger(n.machine)
		done = done && len(d.instances) == 0 && (d.core.Purse.Held() == 0 || stuck && !(patient && d.core.Purse.Held() >= d.fn.Quota))
		if unused := d.core.Purse.Held() - len(d.instances); unused > 0 && !d.giving && !stuck {
			d.give(rules.ShareOut(unused, recipients), false)
		}
	}
	return done
}

// recipients prefers this site's nodes, and of those the ones with the most images.
func (n *node) recipients() (recipients []string) {
	for _, group := range [][]*machine{n.site.machines, n.world.machines} {
		most := 0
		for _, m := range group {
			if !m.running() || m.node.phase != rules.InService || !n.joined(n.machine, m) || len(m.node.images) < most {
				continue
			}
			if len(m.node.images) > most {
				recipients, most = nil, len(m.node.images)
			}
			recipients = append(recipients, m.name)
		}
		if len(recipients) > 0 {
			break
		}
	}
	return recipients[:min(len(recipients), rules.Recipients)]
}

// exit lets the node's last clients have their answers.
func (n *node) exit() {
	const closeTime = 3 * time.Second
	if !n.closing {
		n.phase, n.closing, n.open = rules.Empty, true, false
		n.until(closeTime, func() bool { return len(n.clients) == 0 }, n.kill)
	}
}

func (w *world) listAsDraining(m *machine, draining bool) {
	if m.draining == draining {
		return
	}
	m.draining = draining
	siteOf := map[string]string{}
	var names []string
	for _, m := range w.machines {
		if siteOf[m.name] = m.site.name; m.draining {
			names = append(names, m.name)
		}
	}
	w.fleet = plan.NewFleet(siteOf, names...)
	w.notifyAll()
}
