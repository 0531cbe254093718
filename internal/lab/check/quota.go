package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Census is the instance processes of one function over a run.
type Census []Process

// takeCensus sorts the processes by function. One whose snapshot nobody ever
// named can belong only to a deploy that failed.
func takeCensus(h *History, found *Findings) map[string]Census {
	functionOf := h.functionsBySnapshot()
	all := map[string]Census{}
	for _, p := range h.Processes {
		function, known := functionOf[p.Snapshot]
		if !known {
			var suspects []string
			for _, d := range h.deploysOf(p.Snapshot) {
				if d.Began.Before(p.FirstSeen) && !slices.Contains(suspects, d.Function) {
					suspects = append(suspects, d.Function)
				}
			}
			if len(suspects) == 0 {
				found.add(OneSnapshot, 1, "process %d on %s ran snapshot %s at %s, which no deploy made", p.PID, p.Node, short(p.Snapshot), clock(p.FirstSeen))
			}
			if len(suspects) != 1 {
				continue
			}
			function = suspects[0]
		}
		all[function] = append(all[function], p)
	}
	return all
}

// Peak returns the most instances that were certainly alive at one instant of a window.
func (c Census) Peak(from, to time.Time) (peak int) {
	before := 0
	for _, s := range c.steps() {
		if s.at.After(from) {
			peak = max(peak, before)
		}
		if s.at.After(to) {
			break
		}
		before = s.alive
	}
	return peak
}

// possiblyAlive counts the processes that may have been instances in a window.
func (c Census) possiblyAlive(from, to time.Time) (n int) {
	for _, p := range c {
		if !p.After.After(to) && !p.Before.Before(from) {
			n++
		}
	}
	return n
}

type step struct {
	at     time.Time
	change int
	alive  int // afterwards
}

// steps returns the number of processes that were certainly alive, as it
// changes. Starting each as late and ending it as early as the scans allow is
// the order most favourable to the system, so this decides exactly what a
// linearizability check of a bounded counter would, without the search.
func (c Census) steps() []step {
	var steps []step
	for _, p := range c {
		if !p.LastSeen.Before(p.FirstSeen) {
			steps = append(steps, step{at: p.FirstSeen, change: 1}, step{at: p.LastSeen, change: -1})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(a.at.Compare(b.at), b.change-a.change) })
	alive := 0
	for i := range steps {
		alive += steps[i].change
		steps[i].alive = alive
	}
	return steps
}

// judgeQuota counts each stretch of time above the quota as one violation.
func judgeQuota(h *History, v *Verdict) {
	for _, f := range h.Config.Functions {
		var began, worst step
		for _, s := range v.Instances[f.Name].steps() {
			switch {
			case s.alive > f.Quota && worst.alive == 0:
				began, worst = s, s
			case s.alive > f.Quota && s.alive > worst.alive:
				worst = s
			case s.alive <= f.Quota && worst.alive > 0:
				v.add(Quota, 1, "%s was above its quota of %d from %s to %s, with %d processes at %s: %s",
					f.Name, f.Quota, clock(began.at), clock(s.at), worst.alive, clock(worst.at), v.Instances[f.Name].byNode(worst.at))
				worst = step{}
			}
		}
	}
}

func (c Census) byNode(at time.Time) string {
	counts := map[string]int{}
	for _, p := range c {
		if !p.FirstSeen.After(at) && !p.LastSeen.Before(at) {
			counts[p.Node]++
		}
	}
	return fmt.Sprint(counts)[len("map"):]
}
