package node

import "github.com/forktree/forktree/internal/plan/renewal"

// atPeak goes by the lead's last word on each function. It is for goroutines other than the loop.
func (l *loop) atPeak() bool {
	var loads []renewal.Load
	room := 0
	l.do(func() {
		for _, f := range *l.functions.Load() {
			outlook := f.rules.Outlook()
			loads = append(loads, renewal.Load{Busy: outlook.Busy, Quota: f.record.Spec.Quota, Sales: f.record.Windows})
			room = max(room, outlook.FleetRoom)
		}
	})
	return renewal.AtPeak(l.clock.Now(), loads, room)
}
