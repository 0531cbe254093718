package sim

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/route"
)

// These, and the behaviour in this file, mirror package node's drain.go.
const (
	planningRound, imagePatience = 500 * time.Millisecond, 10 * time.Second
	drainPoll, drainTimeout      = 20 * time.Millisecond, 30 * time.Second
	wholeQuotaPatience           = 10 * time.Second
	heirCount                    = 4
)

// A phase is how far a node is out of service.
type phase int

const (
	inService phase = iota
	replacing
	unlisted
	empty
	closing // to clients
)

// stop is SIGTERM. Its mender starts the node again, once it has exited.
func (n *node) stop() (mend func()) {
	n.enter(replacing)
	n.after(drainTimeout, n.exit)
	if len(n.heirs()) == 0 {
		n.exit()
	} else {
		n.transact(func() { n.listAsDraining(n.machine, true) }, func() {})
		n.after(2*planningRound, n.unlist)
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

func (n *node) enter(p phase) {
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
	n.until(imagePatience, func() bool {
		return !slices.ContainsFunc(n.deployments, func(d *deployment) bool { return d.routes != nil && d.routes.Expecting && len(d.instances) > 0 })
	}, n.awaitRelief)
}

func (n *node) awaitRelief() {
	reliefs := make([]plan.Relief, len(n.deployments))
	n.until(drainTimeout, func() bool {
		all := true
		for i, d := range n.deployments {
			all = reliefs[i].Check(n.now, d.ready, d.outlook) && all
		}
		return all
	}, func() {
		n.enter(unlisted)
		n.after(planningRound, func() {
			n.enter(empty)
			patientUntil := n.now + wholeQuotaPatience
			n.until(drainTimeout, func() bool { return n.shed(n.now < patientUntil) }, func() {
				n.until(imagePatience, func() bool { return len(n.served) == 0 }, n.exit)
			})
		})
	})
}

// shed gives unused rights away, and reports whether the node has nothing left that it could hand over.
// While it is patient, it does not give up on a function's whole quota.
func (n *node) shed(patient bool) (done bool) {
	done = true
	heirs := n.heirs()
	for _, d := range n.deployments {
		stuck := len(heirs) == 0 || !n.reachesLedger(n.machine)
		done = done && len(d.instances) == 0 && (d.purse.Held() == 0 || stuck && !(patient && d.purse.Held() >= d.fn.Quota))
		if unused := d.purse.Held() - len(d.instances); unused > 0 && !d.giving && !stuck {
			to := map[string]int{}
			for i, heir := range heirs {
				to[heir.name] = (unused + len(heirs) - 1 - i) / len(heirs)
			}
			d.give(to, false)
		}
	}
	return done
}

// heirs prefers this site's nodes, and of those the ones with the most images.
func (n *node) heirs() (heirs []*machine) {
	for _, group := range [][]*machine{n.site.machines, n.world.machines} {
		most := 0
		for _, m := range group {
			if !m.running() || m.node.phase != inService || !n.joined(n.machine, m) || len(m.node.images) < most {
				continue
			}
			if len(m.node.images) > most {
				heirs, most = nil, len(m.node.images)
			}
			heirs = append(heirs, m)
		}
		if len(heirs) > 0 {
			break
		}
	}
	return heirs[:min(len(heirs), heirCount)]
}

// exit lets the node's last clients have their answers.
func (n *node) exit() {
	const closeTime = 3 * time.Second
	if n.phase < closing {
		n.phase, n.open = closing, false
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

// understate makes the node's report and its pools follow the phase.
func (n *node) understate(locals []plan.Local) {
	for i, d := range n.deployments {
		if n.phase == inService {
			return
		}
		local := &locals[i]
		local.Ceiling, local.Limit = new(0), 0
		servedBeyond := d.routes != nil && (len(d.routes.Sites) > 0 || slices.ContainsFunc(d.routes.Peers, func(p route.Peer) bool { return p.Node != n.name }))
		if n.phase >= empty || n.phase >= unlisted && servedBeyond {
			local.Serving, local.Capacity = false, 0
		}
		if n.phase >= empty {
			d.sizer.Target, d.source = 0, forkSource{}
			for _, in := range slices.Clone(d.instances) {
				if in.ready {
					in.retire("the node is draining")
				}
			}
			d.recheck()
		}
	}
}
