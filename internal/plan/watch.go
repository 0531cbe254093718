package plan

import (
	"fmt"
	"time"

	"github.com/forktree/forktree/internal/plan/tuning"
)

// A Watch decides when an explicit scale-out request has ended.
type Watch struct {
	Hold     Hold
	Quota    int
	Deadline time.Duration
	// Stands says that the hold is Unordered and that no request is known to be later. A higher Order then does not replace it.
	Stands bool

	outlook   Outlook
	fullSince time.Duration // when the fleet came to have all that it can get; 0 if it has not
}

// An Ending is the result of a scale-out request.
type Ending struct {
	Ready   int
	Failure string // empty if all the instances are ready
}

// StillStarting is the reason of a scale-out whose report was due before its starts had ended.
func StillStarting(instances int) string {
	return fmt.Sprintf("%d are still starting, and will serve once they are ready", instances)
}

// Check takes the node's latest outlook. It must be called at the deadline too.
func (w *Watch) Check(now time.Duration, o Outlook) (end Ending, ended bool) {
	wanted := w.Hold.Instances
	untold := o.Placement == 0 && o.HoldOrder == w.Hold.Order                  // a planner of 0.3 passes on none
	if len(w.Hold.Nodes) > 0 && o.Placement != w.Hold.Placement() && !untold { // these were counted on other nodes
		o.FleetReady, o.Unconfirmed, o.Outgoing, o.Uneven, o.Starting = 0, 0, 0, 0, 0
	}
	if o.HoldOrder >= w.Hold.Order {
		w.outlook = o
		if o.FleetReady < min(o.FleetHeld, o.FleetRoom) && !o.NoSpare || o.Overdue > 0 {
			w.fullSince = 0
		} else if w.fullSince == 0 {
			w.fullSince = now
		}
	}
	current := o == w.outlook // a lead that doubts its counts speaks of no hold
	o = w.outlook
	end.Ready = o.FleetReady
	seen := o.HoldOrder != 0
	full := w.fullSince != 0 && now >= w.fullSince+tuning.SettleTime && (current && !o.Awaiting || now >= w.Deadline)
	confirmed := o.FleetReady - o.Unconfirmed - o.Outgoing
	switch {
	case seen && confirmed >= wanted:
		end.Ready = confirmed
	case seen && confirmed >= w.Quota:
		end.Failure = fmt.Sprintf("the function's quota is %d; raise it with `forktree set FUNCTION --quota N`", w.Quota)
	case o.FleetReady >= min(wanted, w.Quota) && now < w.Deadline:
		return end, false // their nodes will soon confirm them, or be missed
	case o.HoldOrder > w.Hold.Order && !w.Stands:
		end.Failure = "a newer scale request replaced this one"
	case full && o.NoSpare && confirmed+o.Uneven >= wanted:
		end.Ready = confirmed + o.Uneven
	case full && o.FleetRoom <= o.FleetHeld && o.FleetRoom < min(wanted, w.Quota):
		end.Failure = fmt.Sprintf("the reachable nodes have room for only %d instances", o.FleetRoom)
	case full && o.FleetHeld < min(wanted, w.Quota):
		end.Failure = fmt.Sprintf("%d of the quota's %d rights are stranded on unreachable nodes; bring those back, or remove them", w.Quota-o.FleetHeld, w.Quota)
	case full && o.NoSpare:
		end.Failure = "the function's `min` uses every right within reach, so none is spare to move an instance to a named node that lacks one; " +
			"raise the quota with `forktree set`, or name no nodes"
	case now < w.Deadline:
		return end, false
	case !seen:
		end.Failure = "no planner took the request up in time"
	case o.NoCopy:
		end.Failure = "no reachable node has a copy of the snapshot; bring one back, or deploy again"
	case o.Refusal != "":
		end.Failure = "the instances were not ready in time; " + o.Refusal
	case o.Outgoing > 0:
		end.Failure = "a release was still replacing the instances"
	case o.Starting+o.Overdue > 0 && o.FleetReady+o.Starting+o.Overdue >= wanted:
		end.Failure = "the instances were not ready in time; " + StillStarting(o.Starting+o.Overdue)
	default:
		end.Failure = "the instances were not ready in time; the nodes' events say why, unless etcd is down with rights on the move"
	}
	return end, true
}
