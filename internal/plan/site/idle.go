package site

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// entry returns nil if the node has not reported the function.
func (n *Node) entry(function string) *plan.NodeReport {
	if n.Entries != nil {
		return n.Entries.Get(function)
	}
	if at := slices.IndexFunc(n.Report.Functions, func(r plan.NodeReport) bool { return r.Function == function }); at >= 0 {
		return &n.Report.Functions[at]
	}
	return nil
}

// catchUp makes up for the steps that left the function out.
func (s *survey) catchUp() {
	s.visits.CatchUp(s.Now, s.steppedAt, &s.quietAt, &s.keptUpAt, &s.forwardsSince, &s.floorMetAt)
}

// searchStandby weighs the images of all functions, in the step or not. Those outside it get their orders in the next.
func (p *step) searchStandby(inStep []*survey) {
	p.standbyAt = p.Now + max(tuning.IdlePeriod, time.Duration(len(p.Deployed))*tuning.StandbyTurn)
	all := slices.Clone(inStep)
	var wanted []bool
	for _, fn := range p.Deployed {
		if plan.FunctionOf(fn.Name) == fn.Name && !slices.Contains(p.Functions, fn) {
			s := p.survey(fn)
			s.followStandbyCopies(false)
			all, wanted = append(all, s), append(wanted, s.standby.wantsImport)
		}
	}
	p.improveStandby(all, p.standbySites(all))
	for i, s := range all[len(inStep):] {
		if len(s.standby.copies) > 0 || s.standby.wantsImport != wanted[i] {
			p.changed = append(p.changed, s.fn.Name)
		}
	}
}

// noteStop has the functions with standby copies planned as soon as those must stop.
func (p *step) noteStop(stop bool) {
	if stop && !p.stopping {
		for _, fn := range p.Deployed {
			if f := p.states[fn.Name]; f != nil && len(f.standby.copies) > 0 && !slices.Contains(p.Functions, fn) {
				p.changed = append(p.changed, fn.Name)
			}
		}
	}
	p.stopping = stop
}
