package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/calendar"
)

// shortfallsOf words what the fleet cannot do for a function that asks for instances in advance.
func (s *Server) shortfallsOf(ctx context.Context, function string) (warnings []string) {
	if fn := s.config.Catalog.View().Functions[function]; fn.Spec.Min == 0 && len(fn.Windows) == 0 {
		return nil
	}
	return shortfallTexts(s.takeCensusOf(ctx, function), function)
}

func shortfallTexts(status *apiv1.StatusResponse, function string) (warnings []string) {
	for _, shortfall := range status.Shortfalls {
		if shortfall.Function == function {
			warnings = append(warnings, shortfall.Text)
		}
	}
	return warnings
}

// shortfalls lists what the catalog asks for and the fleet cannot give.
func (c census) shortfalls() (list []*apiv1.Shortfall) {
	for _, name := range c.names {
		fn := c.view.Functions[name]
		add := func(future bool, format string, args ...any) {
			list = append(list, &apiv1.Shortfall{Function: name, Future: future, Text: fmt.Sprintf(format, args...)})
		}
		for _, r := range fn.Revisions() {
			if fn.InUse(r.Number) && !c.hasCopy(r.Snapshot.ID().String()) {
				add(false, "%s cannot start instances: %s", name, r.Unreachable())
			} else if text, lost := c.shortOfCopies(r); text != "" {
				add(!lost, "revision %d of %s %s", r.Number, name, text)
			}
			if trouble := c.renewalTrouble(r); trouble != "" && fn.InUse(r.Number) {
				add(false, "revision %d of %s %s", r.Number, name, trouble)
			}
			if r.Spec.Clone.Mode == manifest.CloneRefused && fn.InUse(r.Number) {
				add(true, "revision %d of %s runs as replicas, since it does not meet the rules of `clone:`; deploy it again", r.Number, name)
			}
			if gone := c.view.Lacking(r.Spec); len(gone) > 0 && r.Percent > 0 {
				add(false, "revision %d of %s can start no instance, and those that run still have the deleted secret %s; set it again, or deploy without it",
					r.Number, name, strings.Join(gone, " and "))
			} else if gone := c.view.DeletedSince(r.Spec); len(gone) > 0 && r.Percent > 0 {
				add(false, "revision %d of %s still starts with the deleted secret %s; set it again, or deploy without it", r.Number, name, strings.Join(gone, " and "))
			}
			if gone := c.view.Missing(r.Spec); len(gone) > 0 && r.Percent > 0 {
				add(false, "revision %d of %s cannot read the deleted secret %s; set it again, or deploy without it", r.Number, name, strings.Join(gone, " and "))
			}
			if stale := c.view.RotatedSince(r.Spec); len(stale) > 0 && r.Percent > 0 {
				cure := "a new snapshot is on its way"
				if fn.Canary.Revision != 0 && !r.Spec.HoldsReplacedSecret() {
					cure = "it gets a new snapshot once the traffic is no longer split"
				}
				if failure := c.republishFailure(r); failure != "" {
					cure = "it got no new snapshot on " + failure
				}
				add(true, "revision %d of %s has a former value of %s; %s", r.Number, name, strings.Join(stale, " and "), cure)
			}
		}
		if failure := c.failure(name); failure != "" && fn.Canary.Percent > 0 && c.ready[name] > 0 && !c.runs(fn.Snapshot.ID().String()) {
			add(false, "revision %d of %s gets all its traffic, since revision %d fails to start on %s", fn.Canary.Revision, name, fn.Main, failure)
		}
		if text := c.shortOfInstances(fn); text != "" {
			add(false, "%s", text)
		}
		for _, w := range fn.Windows {
			if phase := w.Phase(c.now); phase == calendar.Open || phase == calendar.Over {
				continue
			}
			if most, why := c.capacity(fn, w.Start); most < minimum(fn, w.Start) {
				add(true, "%s's window %s cannot be met as things stand: %d instances are asked for then, and %s", name, w.ID, minimum(fn, w.Start), why)
			}
		}
	}
	return list
}

// shortOfInstances words the function's strongest unmet claim with its cause, or returns "".
func (c census) shortOfInstances(fn catalog.Function) string {
	name := fn.Spec.Name
	ready, wanted, awaited, unmet := c.ready[name], minimum(fn, c.now), c.awaited(name), c.unmet(name)
	if ready >= max(wanted, awaited) && unmet == nil {
		return ""
	}
	most, why := c.capacity(fn, c.now)
	switch failure := c.failure(name); {
	case ready < wanted && most < wanted:
		return fmt.Sprintf("%s's %s cannot be met: it asks for %d instances, and %s", name, describeMinimum(fn, c.now), wanted, why)
	case ready < max(wanted, min(most, awaited)) && failure != "":
		return fmt.Sprintf("%s has %d instances ready, and fails to start more on %s", name, ready, failure)
	case unmet == nil:
		return ""
	case most < int(unmet.UnmetInstances):
	case unmet.UnmetInstances > 0 && !slices.ContainsFunc(c.status.Nodes, c.hasRoom):
		why = "other functions, or instances that wait for their streams, fill the room; see `forktree explain`, or add nodes"
	default:
		why = cmp.Or(failure, "`forktree events` shows what the nodes refuse")
	}
	return fmt.Sprintf("%s %s: %s", name, unmet.Unmet, why)
}

func (c census) runs(snapshot string) bool {
	return slices.ContainsFunc(c.status.Nodes, func(node *apiv1.NodeStatusResponse) bool {
		return slices.ContainsFunc(node.Instances, func(i *apiv1.Instance) bool { return i.Ready && i.Snapshot == snapshot })
	})
}

func (c census) hasRoom(node *apiv1.NodeStatusResponse) bool {
	member, _ := c.view.Member(node.Name)
	return !node.Draining && len(node.Instances) < member.Room
}

func minimum(fn catalog.Function, at time.Time) int {
	return max(fn.Spec.Min, calendar.At(at, fn.Windows, 0).Min)
}

func describeMinimum(fn catalog.Function, at time.Time) string {
	if minimum(fn, at) == fn.Spec.Min {
		return "min"
	}
	return "schedule"
}

// capacity returns the most instances that a function can have at a time, and
// words the tightest limit. The others are taken to get their own minimums,
// and to keep what they have unless their priority is lower.
func (c census) capacity(fn catalog.Function, at time.Time) (most int, why string) {
	name := fn.Spec.Name
	most, why = fn.Spec.Quota, fmt.Sprintf("its quota is %d", fn.Spec.Quota)
	limit := func(to int, format string, args ...any) {
		if to = max(to, 0); to < most {
			most, why = to, fmt.Sprintf(format, args...)
		}
	}
	stranded := strandedOf(c.status, name)
	limit(fn.Spec.Quota-stranded, "nodes that do not answer hold %d of its quota of %d", stranded, fn.Spec.Quota)

	room, fit, free, yielded := 0, 0, 0, c.yieldedTo(fn, at)
	for _, node := range c.status.Nodes {
		member, _ := c.view.Member(node.Name)
		if node.Draining {
			continue
		}
		fits, left := fitting(member, node.Functions[name]), member.Room+yielded.byNode[node.Name]
		for _, instance := range node.Instances {
			if instance.Function != name {
				left--
			}
		}
		room, fit, free = room+member.Room, fit+fits, free+min(fits, left)
	}
	limit(room, "the nodes in service have room for %d; add nodes, or raise their --room", room)
	limit(fit, "the nodes in service have the memory and the software for %d; `forktree events` shows any that is unfit", fit)

	claimed := c.claimsAt(at)
	taken := claimed.total - claimed.each[name] - yielded.total
	others := slices.DeleteFunc(slices.Clone(claimed.names[:min(len(claimed.names), 9)]), func(other string) bool { return other == name })
	if c.discreet {
		others = []string{"not shown to this token"}
	}
	left := max(min(free, room-taken), 0)
	limit(left, "other functions (%s) leave it room for %d of the fleet's %d; lower their quotas with `forktree set`, or add nodes",
		strings.Join(others[:min(len(others), 8)], ", "), left, room)
	return most, why
}

// awaited returns how many instances a scale request holds, or one if only requests wait.
func (c census) awaited(function string) int {
	held, _ := c.held(function)
	if slices.ContainsFunc(c.status.Nodes, func(node *apiv1.NodeStatusResponse) bool { return node.Functions[function].GetQueued() > 0 }) {
		return max(held, 1)
	}
	return held
}

// held returns the total of the function's last scale request, which is known if the nodes were asked about it.
func (c census) held(function string) (instances int, known bool) {
	var newest *apiv1.FunctionState
	for _, node := range c.status.Nodes {
		if state := node.Functions[function]; newest == nil || state.GetHoldOrder() > newest.HoldOrder {
			newest = state
		}
	}
	return int(newest.GetHeld()), newest != nil
}

// unmet returns the lead's state of the function, if that names a claim which has long been unmet.
func (c census) unmet(function string) *apiv1.FunctionState {
	for _, node := range c.status.Nodes {
		if state := node.Functions[function]; node.LeadsPlanners && state.GetUnmet() != "" {
			return state
		}
	}
	return nil
}

func (c census) hasCopy(snapshot string) bool { return c.supplied[snapshot] }

// failure names a node whose last fork of the function failed, and says why.
func (c census) failure(function string) string {
	for _, node := range c.status.Nodes {
		if why := node.Functions[function].GetLastFailure(); why != "" {
			return node.Name + ": " + why
		}
	}
	return ""
}
