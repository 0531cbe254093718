package agent

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// The quota is full, and a node dies just before the request for all of it. Its
// last report is still believed for a moment.
func TestScaleRequestDoesNotEndOnReportsOlderThanItself(t *testing.T) {
	const quota = 16
	for _, victim := range []string{"", "a1", "b0", "b1"} { // nobody, the lead, a planner, a plain member
		w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0", "b0"}}, {Key: "quota", Vals: []string{"16"}},
		}})
		asked := w.node("a0")
		hold := plan.Hold{Function: "f", Order: 1, Instances: quota, Nodes: []string{"a0", "a1", "b0", "b1"}, Remaining: time.Minute}
		asked.Hold(w.now, hold)
		w.run(5 * time.Second)
		if victim != "" {
			w.node(victim).dead = true
		}
		hold.Order++
		asked.Hold(w.now, hold)

		watch := plan.Watch{Hold: hold, Quota: quota, Deadline: w.now + 20*time.Second}
		var end plan.Ending
		for ended := false; !ended; w.run(time.Millisecond) {
			end, ended = watch.Check(w.now, asked.outlook)
		}
		if victim == "" && end != (plan.Ending{Ready: quota}) || victim != "" && (end.Failure == "" || end.Ready != quota*3/4) {
			t.Errorf("with %q dead, the request ended as %+v", victim, end)
		}
	}
}

func TestScaleRequestWaitsOnlyForRightsThatLatelyWentOutOfReach(t *testing.T) {
	const quota, never = 16, time.Hour
	for _, c := range []struct {
		name            string
		wanted          int
		goneFor, backIn time.Duration // site b, before and after the request
		ready           int
		within          time.Duration
	}{
		{"a brief outage", quota, time.Second, 5 * time.Second, quota, 8 * time.Second},
		{"a brief outage, above the quota", 100, time.Second, 5 * time.Second, quota, 8 * time.Second},
		{"an outage that lasts", quota, time.Second, never, quota / 2, tuning.BriefOutage + time.Second},
		{"an old outage, above the quota", 100, time.Minute, never, quota / 2, tuning.SettleTime + time.Second},
		{"no outage, above the quota", 100, 0, 0, quota, time.Second},
	} {
		w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0", "b0"}}, {Key: "quota", Vals: []string{"16"}},
		}})
		asked := w.node("a0")
		asked.Hold(w.now, plan.Hold{Function: "f", Order: 1, Instances: quota, Nodes: []string{"a0", "a1", "b0", "b1"}, Remaining: time.Hour})
		w.run(5 * time.Second)
		w.node("b0").dead, w.node("b1").dead = true, true
		w.run(c.goneFor)

		hold, began := plan.Hold{Function: "f", Order: 2, Instances: c.wanted, Remaining: time.Minute}, w.now
		asked.Hold(w.now, hold)
		watch := plan.Watch{Hold: hold, Quota: quota, Deadline: w.now + 28*time.Second}
		var end plan.Ending
		for ended := false; !ended; w.run(time.Millisecond) {
			if w.now >= began+c.backIn {
				w.node("b0").dead, w.node("b1").dead = false, false
			}
			end, ended = watch.Check(w.now, asked.outlook)
		}
		if took := w.now - began; end.Ready != c.ready || (end.Failure == "") != (c.ready >= c.wanted) || took > c.within {
			t.Errorf("%s: the request ended after %v as %+v", c.name, took, end)
		}
	}
}

func TestScaleRequestWaitsForNodesThatAreCheckingTheirFit(t *testing.T) {
	w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: []string{"2"}}, {Key: "holders", Vals: []string{"a0"}}, {Key: "quota", Vals: []string{"8"}},
	}})
	for _, n := range w.nodes {
		n.local.Ceiling, n.local.Checking = new(0), true
	}
	w.run(tuning.BriefOutage + 3*time.Second)
	asked, hold, checked := w.node("a0"), plan.Hold{Function: "f", Order: 1, Instances: 3, Remaining: time.Minute}, w.now+10*time.Second
	asked.Hold(w.now, hold)
	watch := plan.Watch{Hold: hold, Quota: 8, Deadline: w.now + 28*time.Second}
	var end plan.Ending
	for ended := false; !ended; w.run(time.Millisecond) {
		if w.now >= checked {
			asked.local.Ceiling, asked.local.Checking = nil, false
		}
		end, ended = watch.Check(w.now, asked.outlook)
	}
	if end.Failure != "" || w.now < checked {
		t.Errorf("the request ended at %v as %+v", w.now, end)
	}
}

func TestHoldLastsUntilItsRequestHasEnded(t *testing.T) {
	w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
		{Key: "sites", Vals: []string{"2", "2"}}, {Key: "holders", Vals: []string{"a0"}}, {Key: "quota", Vals: []string{"32"}},
	}})
	for _, n := range w.nodes {
		n.transfer = 15 * time.Second
	}
	w.run(3 * time.Second)
	asked, hold := w.node("b1"), plan.Hold{Function: "f", Order: 1, Instances: 32, Remaining: 10 * time.Second}
	asked.Hold(w.now, hold)
	watch := plan.Watch{Hold: hold, Quota: 32, Deadline: w.now + 28*time.Second}
	var end plan.Ending
	for ended := false; !ended; w.run(time.Millisecond) {
		asked.Renew(w.now, hold)
		end, ended = watch.Check(w.now, asked.outlook)
	}
	if end != (plan.Ending{Ready: 32}) {
		t.Errorf("the request ended as %+v", end)
	}
	w.run(tuning.Renewal + 2*tuning.IdlePeriod)
	if ready := w.node("a0").local.Ready; ready > 0 {
		t.Errorf("%d instances are still held", ready)
	}
}

// A lead that has been held up names no hold for a while, and may count a right twice.
func TestFailedScaleRequestGivesTheTrueReason(t *testing.T) {
	const quota, deadline = 9, 28 * time.Second
	short := plan.Outlook{HoldOrder: 1, FleetReady: 5, FleetHeld: quota + 1, FleetRoom: 32}
	with := func(change func(*plan.Outlook)) plan.Outlook { o := short; change(&o); return o }
	for _, c := range []struct {
		first, then plan.Outlook
		reason      string
	}{
		{short, plan.Outlook{}, "not ready in time"},
		{short, with(func(o *plan.Outlook) { o.FleetReady, o.Unconfirmed = quota+1, 4 }), "not ready in time"},
		{short, with(func(o *plan.Outlook) { o.FleetHeld = 5 }), "4 of the quota's 9 rights are stranded"},
		{short, with(func(o *plan.Outlook) { o.FleetRoom = 5 }), "room for only 5"},
		{short, with(func(o *plan.Outlook) { o.NoCopy = true }), "no reachable node has a copy"},
		{short, with(func(o *plan.Outlook) { o.Refusal = "a0: the sample request failed" }), "a0: the sample request failed"},
	} {
		watch := plan.Watch{Hold: plan.Hold{Order: 1, Instances: quota}, Quota: quota, Deadline: deadline}
		end, ended := watch.Check(time.Second, c.first)
		for now := 2 * time.Second; !ended && now <= deadline; now += time.Second {
			end, ended = watch.Check(now, c.then)
		}
		if !strings.Contains(end.Failure, c.reason) {
			t.Errorf("with %+v the request ended as %+v", c.then, end)
		}
	}
}

// As after a cut: the request of the node that lacked etcd has the lower order, and may have been given later.
func TestRequestThatStillHoldsIsNotSaidToBeReplaced(t *testing.T) {
	for _, c := range []struct {
		replaces plan.Earlier
		want     plan.Ending
	}{
		{want: plan.Ending{Ready: 6}},
		{replaces: plan.Earlier{Orders: []int64{1}}, want: plan.Ending{Ready: 2, Failure: "a newer scale request replaced this one"}},
	} {
		w := newToyFleet(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{
			{Key: "sites", Vals: []string{"2"}}, {Key: "holders", Vals: []string{"a0"}}, {Key: "quota", Vals: []string{"8"}},
		}})
		higher := plan.Hold{Function: "f", Order: 2, Instances: 2, Remaining: time.Hour, Sequence: plan.Sequence{Replaces: c.replaces}}
		w.node("a0").Hold(w.now, higher)
		w.run(5 * time.Second)
		asked, hold := w.node("a1"), plan.Hold{Function: "f", Order: 1, Instances: 6, Remaining: time.Hour}
		hold.Unordered = true
		asked.Hold(w.now, hold)
		watch := plan.Watch{Hold: hold, Quota: 8, Deadline: w.now + 28*time.Second}
		var end plan.Ending
		for ended := false; !ended; w.run(time.Millisecond) {
			watch.Stands = asked.Stands(hold)
			end, ended = watch.Check(w.now, asked.outlook)
		}
		if end != c.want {
			t.Errorf("the request ended as %+v; want %+v", end, c.want)
		}
	}
}
