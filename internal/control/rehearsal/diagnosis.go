package rehearsal

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Cause is why requests were lost.
type Cause string

// The causes.
const (
	Quota   Cause = "quota"
	Room    Cause = "room"
	Cores   Cause = "cores"
	Image   Cause = "image"    // it was on its way to the nodes
	Starts  Cause = "starts"   // instances were starting, or failed to
	Callee  Cause = "function" // one that it calls was short of something itself
	Host    Cause = "host"     // it waited for something that it calls
	Handler Cause = "handler"  // a request takes longer than the deadline by itself
	Errors  Cause = "errors"   // requests failed, with nothing short
	Unknown Cause = "unknown"
)

// A Finding is one cause, and the losses that are put down to it.
type Finding struct {
	Cause    Cause   `json:"cause"`
	Function string  `json:"function"`          // that was short
	Because  Cause   `json:"because,omitempty"` // for Callee, what that one was short of
	FromS    float64 `json:"from_s"`
	Lost     int64   `json:"lost"`
	Evidence string  `json:"evidence"`
	Advice   string  `json:"advice"`
}

// Evidence is all that a diagnosis goes by.
type Evidence struct {
	Function string
	Plan     Plan
	Tally    *Tally
	Moments  []Moment // in rising time
	Real     bool     // the load was no rehearsal's
}

// A Span is the requests of some time, which are judged by one moment.
type Span struct {
	From, JudgedAt time.Duration
	Counts         score.Counts
}

const (
	// fullBelow is the idle share under which machines count as having no core to spare.
	fullBelow = 0.15
	// slowedBy is how many times longer than at their best requests must run, for what they wait on to count as overloaded.
	slowedBy = 3
	// majorShare of the losses makes a cause one of those that are ranked by which came first.
	majorShare = 0.25
)

// A verdict is the cause of one moment's losses.
type verdict struct {
	cause    Cause
	function string
}

// Diagnose puts each step's losses down to what was short just then. The first finding is what ran out first.
func Diagnose(e Evidence) []Finding {
	spans := make([]Span, len(e.Tally.Steps))
	for i, step := range e.Tally.Steps {
		spans[i] = Span{time.Duration(i) * score.Step, time.Duration(i+1) * score.Step, step}
	}
	return DiagnoseSpans(e, spans)
}

// DiagnoseSpans is Diagnose for losses that do not come in even steps. They are in rising time.
func DiagnoseSpans(e Evidence, spans []Span) []Finding {
	type account struct {
		verdict
		from        time.Duration
		lost, worst int64
		state       State // at its worst step
	}
	var accounts []*account
	e.Moments = withHindsight(e.Moments)
	d := diagnosis{Evidence: e, best: bestLatencies(e.Moments), cost: costs(e.Moments), demand: demands(e), lateUnloaded: e.lateWithoutLoad()}
	for _, span := range spans {
		lost := span.Counts.Offered() - span.Counts[score.Good]
		if lost == 0 {
			continue
		}
		d.seek(span.JudgedAt)
		v := d.judgeStep(span.Counts)
		at := slices.IndexFunc(accounts, func(a *account) bool { return a.verdict == v })
		if at < 0 {
			at, accounts = len(accounts), append(accounts, &account{verdict: v, from: span.From})
		}
		a := accounts[at]
		a.lost += lost
		if lost >= a.worst {
			a.worst, a.state = lost, d.now[v.function]
		}
	}
	findings := []Finding{}
	for _, a := range accounts {
		f := Finding{Cause: a.cause, Function: a.function, FromS: a.from.Seconds(), Lost: a.lost}
		f.Evidence, f.Advice = d.word(a.verdict, a.state)
		if a.function != e.Function {
			f.Cause, f.Because = Callee, a.cause
		}
		findings = append(findings, f)
	}
	return ranked(findings)
}

// ranked takes findings in order of time. It puts the major ones first, as they came, and the rest by their size.
func ranked(findings []Finding) []Finding {
	var all int64
	for _, f := range findings {
		all += f.Lost
	}
	weight := func(f Finding) int64 {
		if f.Cause != Unknown && float64(f.Lost) >= majorShare*float64(all) {
			return all
		}
		return f.Lost
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(weight(b), weight(a)) })
	return findings
}

// A diagnosis steps through the evidence.
type diagnosis struct {
	Evidence
	best         map[string]time.Duration
	cost, demand map[string]float64
	before, now  map[string]State

	lateUnloaded bool
}

// lateWithoutLoad reports whether even the first requests, which found an instance free, were late, and no callee explains it.
// The nodes' run times are smoothed, and take seconds to show that.
func (e Evidence) lateWithoutLoad() bool {
	if len(e.Moments) == 0 || slices.ContainsFunc(e.Tally.Steps, func(step score.Counts) bool { return step[score.Good] > 0 }) {
		return false
	}
	var own, callees time.Duration
	for _, m := range e.Moments {
		for name, s := range m.Functions {
			if name == e.Function {
				own = max(own, s.Latency)
			} else {
				callees = max(callees, s.Latency)
			}
		}
	}
	first := e.Moments[0].Functions[e.Function]
	return first.Ready > 0 && first.Queued == 0 && own-callees > e.Plan.Deadline && callees < e.Plan.Deadline/2
}

// withHindsight gives each moment the Held that was measured over the time after it. A request that has
// turned slow shows only once it has run for a while, and others are lost meanwhile.
func withHindsight(moments []Moment) []Moment {
	moments = slices.Clone(moments)
	for i, m := range moments {
		states := maps.Clone(m.Functions)
		for _, later := range moments[i:] {
			for name, s := range states {
				s.Held = max(s.Held, later.Functions[name].Held)
				states[name] = s
			}
			if later.At-m.At > rateSpan {
				break
			}
		}
		moments[i].Functions = states
	}
	return moments
}

// bestLatencies finds what each function's requests took at best, while it dropped none.
func bestLatencies(moments []Moment) map[string]time.Duration {
	best := map[string]time.Duration{}
	for _, m := range moments {
		for name, s := range m.Functions {
			if s.Answered > 0 && s.Dropped == 0 {
				best[name] = min(cmp.Or(best[name], s.Latency), s.Latency)
			}
		}
	}
	return best
}

// seek moves to the first moment from a time on, or else to the last.
func (d *diagnosis) seek(at time.Duration) {
	if len(d.Moments) > 0 {
		i, _ := slices.BinarySearchFunc(d.Moments, at, func(m Moment, at time.Duration) int { return cmp.Compare(m.At, at) })
		i = min(i, len(d.Moments)-1)
		d.before, d.now = d.Moments[max(i-1, 0)].Functions, d.Moments[i].Functions
	}
}

func (d *diagnosis) judgeStep(step score.Counts) verdict {
	path := d.follow([]string{d.Function})
	failed := step[score.Failed]+step[score.Wrong] > step[score.Late]+step[score.Refused]+step[score.Unanswered]
	if failed && len(path) == 1 {
		return verdict{Errors, d.Function}
	}
	last := path[len(path)-1]
	return verdict{d.shortage(last), last}
}

// follow extends a chain of calls for as long as a callee holds its caller up.
func (d *diagnosis) follow(path []string) []string {
	caller := d.now[path[len(path)-1]]
	for _, callee := range caller.Calls {
		if !slices.Contains(path, callee) && d.holdsUp(callee, caller) {
			return d.follow(append(path, callee))
		}
	}
	return path
}

func (d *diagnosis) holdsUp(callee string, caller State) bool {
	s := d.now[callee]
	drops := s.Dropped > 0.05*s.Offered
	absent := s.Ready == 0 && s.Queued > 0
	queues := s.Queued > 0 && s.Latency > 2*s.RunTime
	slow := s.Latency > d.Plan.Deadline || d.slowed(callee)
	return drops || absent || s.Latency > caller.RunTime/2 && (queues || slow)
}

// slowed reports whether a function's requests run for much longer than they once took.
func (d *diagnosis) slowed(function string) bool {
	best, now := d.best[function], max(d.now[function].RunTime, d.now[function].Held)
	return best > 0 && now > slowedBy*best && now-best > d.Plan.Deadline/10
}

// shortage tries first those causes that more instances would not cure.
func (d *diagnosis) shortage(function string) Cause {
	s, known := d.now[function]
	full, waits := s.IdleCores < fullBelow*s.Cores, s.UsedCores < float64(s.Ready)/2
	tooLong, alwaysLate := s.RunTime > d.Plan.Deadline, d.lateUnloaded && function == d.Function
	switch {
	case !known:
		return Unknown
	case full && d.cost[function]*s.Offered > s.UsedCores+s.IdleCores+0.5:
		return Cores
	case waits && len(d.unseen(s)) > 0 && (tooLong || alwaysLate || d.slowed(function) && !full):
		return Host
	case tooLong && cmp.Or(d.best[function], s.RunTime) > d.Plan.Deadline:
		return Handler
	case s.Ready >= s.Quota, s.Silent > 0 && s.Ready >= s.Rights && s.Room:
		return Quota
	case s.Arriving > 0:
		return Image
	case s.Starting > 0, s.Failure != "":
		return Starts
	case !s.Room:
		return Room
	case s.Ready > d.before[function].Ready:
		return Starts
	case full:
		return Cores
	}
	return Unknown
}

// unseen lists what a function may call, and no reading covers.
func (d *diagnosis) unseen(s State) []string {
	names := slices.Clone(s.Hosts)
	for _, callee := range s.Calls {
		if _, seen := d.now[callee]; !seen {
			names = append(names, callee)
		}
	}
	return names
}

// costs finds the core-seconds that each function has used for an answer.
func costs(moments []Moment) map[string]float64 {
	used, answered := map[string]float64{}, map[string]float64{}
	for _, m := range moments {
		for name, s := range m.Functions {
			used[name] += s.UsedCores
			answered[name] += s.Answered
		}
	}
	for name := range used {
		used[name] = score.Ratio(used[name], answered[name])
	}
	return used
}
