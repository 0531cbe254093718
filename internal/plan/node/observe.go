package node

import (
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/plan/standby"
)

// observe is all that the agent learns of the node. It also returns the functions that it has looked at.
func (n *Node) observe() (plan.Observation, []*Function) {
	for _, fn := range n.Agent.Awake(n.now) {
		n.Touch(plan.FunctionOf(fn.Name))
	}
	n.wakeInTurn()
	n.sync()
	n.syncExpected()
	for _, f := range n.awake {
		status := f.pool.Status()
		n.privateBytes += status.PrivateBytes - f.status.PrivateBytes
		f.status = status
	}
	seen, freeMemory := n.Machine.Observe(n.privateBytes)
	if h := seen.Heat; h != nil {
		n.idleCores = h.Cores * h.IdleCPU / float64(1+h.Neighbours)
	}
	seen.StandbyBytes, seen.Draining = n.standbyBytes(), n.phase >= Replacing
	seen.Functions = make([]plan.Local, 0, len(n.awake))
	for _, f := range n.awake {
		if !f.Deployed() {
			f.burnRights()
			continue
		}
		seen.Functions = append(seen.Functions, f.observe(freeMemory))
		if f.split() {
			companion := f.describeCanary()
			f.phase().understate(&companion, true)
			seen.Functions = append(seen.Functions, companion)
		}
	}
	return seen, n.letRest()
}

// burnRights is for a deleted function. It is called again and again, since a gift may still arrive and the ledger may be away.
func (f *Function) burnRights() {
	if rights := f.status.Rights; rights > 0 {
		f.give(map[string]int{quota.Nobody: rights}, false)
	}
}

func (f *Function) observe(freeMemory int64) plan.Local {
	n, main := f.node, &f.main
	f.use.Observe(n.now, f.status.Live > 0, f.record.Idle)
	if f.status.Failure != "" {
		n.Agent.Refuse(n.now, f.name, f.status.Failure)
	}
	local := f.status.Local
	local.Function, local.Snapshot = f.name, main.Snapshot
	local.Copy, local.Arrived, local.Parents = main.copy, main.inMemory(), main.parents()
	local.Standby, local.Disk = f.use.Holding(n.now, main.copy == plan.Whole, main.filling(), f.keepsMain()), f.disk
	local.Urgent, local.Outdated = f.takeover.Urgent(n.now), f.outdated()
	f.describeInHand(&local)
	f.setCeiling(&local, freeMemory)
	f.followPhase(&local)
	f.readiness = f.describeReadiness(&local, freeMemory)
	if f.routes != nil { // or no planner has spoken yet
		f.unmet = f.claims.Check(n.now, f.planned[0], n.Agent.CurrentHold(n.now, f.name), f.outlook, main.fit.StartTime)
	}
	return local
}

// Unmet is the claim that the fleet has long been short of, as of the last observation.
func (f *Function) Unmet() plan.Unmet { return f.unmet }

// setCeiling tells the pool, and the planner through local.
func (f *Function) setCeiling(local *plan.Local, freeMemory int64) {
	f.ceiling = f.mostInstances(freeMemory)
	fit, lacksLedger := f.main.fit, f.node.Machine.LacksLedger()
	local.Ceiling, local.Checking = f.ceiling, !fit.Known
	local.MemoryBound, local.InstanceBytes = fit.Fits() && !lacksLedger, fit.OwnBytes+fit.DirtyBytes
	if f.phase() >= Empty {
		local.Ceiling = new(0)
	}
	f.pool.SetCeiling(local.Ceiling)
	if lacksLedger && (local.Ceiling == nil || *local.Ceiling > local.Rights) {
		local.Ceiling, local.Checking = new(local.Rights), true // a gift would not reach it
	}
}

// mostInstances returns what fitness and memory allow, or nil if only the node's room limits them.
func (f *Function) mostInstances(freeMemory int64) *int {
	fit, live := f.main.fit, f.status.Live // those are already paid for
	switch {
	case !fit.Known:
		return new(live)
	case fit.Err != nil:
		return new(0)
	case fit.OwnBytes == 0:
		return nil
	}
	if live == 0 && f.main.copy != plan.Arriving { // the image is absent, or counts as free for being idle
		freeMemory -= f.main.ImageBytes
	}
	return new(live + int(max(freeMemory, 0)/(fit.OwnBytes+fit.DirtyBytes)))
}

// Ceiling is the most instances that fitness and memory allowed at the last observation. It is nil if
// they set no limit, or the node's fitness is not known.
func (f *Function) Ceiling() *int {
	if !f.main.fit.Known {
		return nil
	}
	return f.ceiling
}

// Readiness is what the node could do for the function, as of the last observation.
func (f *Function) Readiness() readiness.Node { return f.readiness }

// describeReadiness goes by what the planner is told, so the two agree on fitness and draining.
func (f *Function) describeReadiness(local *plan.Local, freeMemory int64) readiness.Node {
	main := &f.main
	chunks := time.Duration(main.Chunks)
	r := readiness.Node{
		Ready: local.Ready, Most: local.Live + f.node.Machine.FreeRoom(), Rights: local.Rights,
		InMemory: main.inMemory(), Stored: main.copy != plan.Whole && f.disk >= standby.Idle,
		Start: local.StartTime, Copy: main.chunkCopy * chunks, Load: main.chunkLoad * chunks, Hold: local.Service,
	}
	if local.Ceiling != nil {
		r.Most = min(r.Most, *local.Ceiling)
	}
	if f.status.Failure != "" || r.InMemory == 0 && !main.filling() && freeMemory < main.ImageBytes {
		r.Most = min(r.Most, r.Ready)
	}
	return r
}
