package plan

import (
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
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
		hold := Hold{Function: "f", Order: 1, Instances: quota, Nodes: []string{"a0", "a1", "b0", "b1"}, Remaining: time.Minute}
		asked.Hold(w.now, hold)
		w.run(5 * time.Second)
		if victim != "" {
			w.node(victim).dead = true
		}
		hold.Order++
		asked.Hold(w.now, hold)

		watch := Watch{Hold: hold, Quota: quota, Deadline: w.now + 20*time.Second}
		var end Ending
		for ended := false; !ended; w.run(time.Millisecond) {
			end, ended = watch.Check(w.now, asked.member.function("f").order.Outlook)
		}
		if victim == "" && end != (Ending{Ready: quota}) || victim != "" && (end.Failure == "" || end.Ready != quota*3/4) {
			t.Errorf("with %q dead, the request ended as %+v", victim, end)
		}
	}
}
