package losses

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/control/rehearsal"
	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Report is what became of a function's requests in some time. Offered is the sum of Good and Lost, and Lost is that of
// the four counts after it, and also that of Causes.
type Report struct {
	Function string    `json:"function"`
	Since    time.Time `json:"since"`
	Until    time.Time `json:"until"`

	Offered int64   `json:"offered"`
	Good    int64   `json:"good"`
	Lost    int64   `json:"lost"`
	LostPct float64 `json:"lost_pct"`
	Late    int64   `json:"late"`
	Refused int64   `json:"refused"`
	Failed  int64   `json:"failed"`
	Wrong   int64   `json:"wrong"` // the function's own 5xx and 429

	Causes   map[rehearsal.Cause]int64 `json:"causes"`
	RanOut   rehearsal.Cause           `json:"ran_out"` // the first finding's; empty if nothing was lost
	Findings []Finding                 `json:"findings"`
	Errors   map[string]int64          `json:"errors"`

	RateLimited   int64   `json:"rate_limited"` // no part of Offered
	Rehearsed     int64   `json:"rehearsed"`    // nor are these, unless they were asked for
	DeadlineMS    float64 `json:"deadline_ms"`
	MeanWaitMS    float64 `json:"mean_wait_ms"`
	MeanHandlerMS float64 `json:"mean_handler_ms"`

	// A waiting room's answers are no part of Offered, unless the request was tried and refused.
	Queued     int64   `json:"queued,omitempty"` // buyers who got a place
	Admitted   int64   `json:"admitted,omitempty"`
	MeanQueueS float64 `json:"mean_queue_s,omitempty"` // of the admitted

	Complete bool      `json:"complete"` // nothing is Missing
	Missing  []Missing `json:"missing"`
	Notes    []string  `json:"notes"`
}

// A Finding is a rehearsal's, in the time of day.
type Finding struct {
	rehearsal.Finding
	Title string    `json:"title"`
	From  time.Time `json:"from"`
}

// Missing is a part of the requests that no node could tell of.
type Missing struct {
	Node string `json:"node"`
	// Reason is unreachable, too_old, left, no_record, down or disk.
	Reason string    `json:"reason"`
	From   time.Time `json:"from,omitzero"`
	To     time.Time `json:"to,omitzero"`
	Detail string    `json:"detail,omitempty"`
}

// The reasons that come from asking a node.
const Unreachable, TooOld = "unreachable", "too_old"

// A Part is what one node has answered.
type Part struct {
	Node, Site, Machine string
	Summary
	Records [][]byte // see Recorder.Recall
}

// A Subject is a function that the diagnosis may look at.
type Subject struct {
	Name, Stream string
	Calls, Hosts []string
}

// An Inquiry makes a report in three steps: Query, Seconds and Report. The caller asks the nodes in between.
type Inquiry struct {
	Subjects   []Subject // the function, and then those that it can reach
	From, To   int64     // as in Query
	Rehearsals bool
	Members    int
	Deployed   time.Time // the function is no younger
	Deadline   time.Duration

	Parts   []Part
	Missing []Missing

	spans   []Span
	seconds []int64
}

const (
	// All nodes together send at most about so many spans, and samples, for one report.
	mostSpans, mostSamples = 200_000, 150_000
	// calmSeconds are looked at beside those with losses, to learn how the function runs at its best.
	calmSeconds = 8
	// A node whose record begins within joiningTakes seconds of its joining has had no requests before.
	joiningTakes = 30
)

// Query is what each node is asked first.
func (q *Inquiry) Query() Query {
	return Query{q.Subjects[0].Stream, q.From, q.To, q.Rehearsals, max(mostSpans/max(q.Members, 1), 100)}
}

// Seconds takes the Parts' summaries, and returns the seconds to recall. There are none if nothing was lost.
func (q *Inquiry) Seconds() []int64 {
	var first, last int64
	for _, part := range q.Parts {
		q.spans = append(q.spans, part.Spans...)
		first, last = min(cmp.Or(first, part.First), cmp.Or(part.First, first)), max(last, part.Last)
	}
	if len(q.spans) == 0 {
		return nil
	}
	const secondsForSpan = 3
	q.spans = thin(q.spans, min(max(mostSamples/secondsForSpan/max(q.Members*len(q.Subjects), 1), 8), 2000))
	for _, s := range q.spans {
		q.seconds = append(q.seconds, s.At-1, s.At, min(s.At+1, q.To))
	}
	worst := slices.MaxFunc(q.spans, func(a, b Span) int { return cmp.Compare(a.Lost.Offered(), b.Lost.Offered()) })
	for i := range int64(calmSeconds) {
		for _, calm := range []int64{first + (last-first)*i/calmSeconds, q.spans[0].From - 1<<i, worst.From - 1<<i} {
			q.seconds = append(q.seconds, max(calm, first)-1, max(calm, first))
		}
	}
	slices.Sort(q.seconds)
	q.seconds = slices.Compact(q.seconds)
	return q.seconds
}

// Report takes the Parts' records.
func (q *Inquiry) Report() *Report {
	var all Counts
	deadline, worst := q.Deadline, int64(0)
	for _, part := range q.Parts {
		all.add(part.Counts, 1)
		if c := part.outcomes(q.Rehearsals); c.Offered()-c[score.Good] > worst {
			worst, deadline = c.Offered()-c[score.Good], part.Deadline
		}
	}
	total := all.outcomes(q.Rehearsals)
	r := &Report{
		Function: q.Subjects[0].Name, Since: timeOf(q.From), Until: timeOf(q.To),
		Offered: total.Offered(), Good: total[score.Good], Lost: total.Offered() - total[score.Good], LostPct: total.LostPct(),
		Late: total[score.Late], Refused: total[score.Refused], Failed: total[score.Failed], Wrong: total[score.Wrong],
		Causes: map[rehearsal.Cause]int64{}, Findings: []Finding{}, Errors: map[string]int64{}, Notes: []string{},
		RateLimited: all.RateLimited, Rehearsed: all.Rehearsed.Offered(), DeadlineMS: score.Millis(deadline),
		MeanWaitMS: score.Millis(micros(all.Waited / max(all.Timed, 1))), MeanHandlerMS: score.Millis(micros(all.Ran / max(all.Timed, 1))),
		Queued: all.Lined, Admitted: all.Passes, MeanQueueS: float64(all.Stood/max(all.Passes, 1)) / 1000, Missing: q.missing(),
	}
	maps.Copy(r.Errors, all.Errors)
	r.Complete = len(r.Missing) == 0
	for _, f := range q.diagnose(total, r.Errors, deadline) {
		r.Findings = append(r.Findings, Finding{f, f.Title(), r.Since.Add(time.Duration(f.FromS) * time.Second)})
		r.Causes[f.Cause] += f.Lost
		r.RanOut = cmp.Or(r.RanOut, f.Cause)
	}
	if slices.ContainsFunc(q.spans, func(s Span) bool { return s.Several }) {
		r.Notes = append(r.Notes, fmt.Sprintf("The counts are exact, but the causes were judged by %d of the seconds with losses. A shorter time gives more detail.", len(q.spans)))
	}
	if r.Rehearsed > 0 && !q.Rehearsals {
		r.Notes = append(r.Notes, plot.Grouped(r.Rehearsed)+" rehearsed requests are left out. --rehearsals counts them.")
	}
	return r
}

func timeOf(second int64) time.Time { return time.Unix(second, 0).UTC() }

func (q *Inquiry) since(second int64) time.Duration {
	return time.Duration(second-q.From) * time.Second
}

func (q *Inquiry) diagnose(total score.Counts, errors map[string]int64, deadline time.Duration) []rehearsal.Finding {
	e := rehearsal.Evidence{
		Function: q.Subjects[0].Name, Real: true, Plan: rehearsal.Plan{Deadline: deadline},
		Tally: &rehearsal.Tally{Steps: []score.Counts{total}, Errors: errors},
	}
	var history rehearsal.History
	for i, second := range q.seconds {
		if i > 0 && second != q.seconds[i-1]+1 { // no rate may be taken across what was skipped
			history = rehearsal.History{Moments: history.Moments}
		}
		readings, silent := q.readingsAt(i)
		history.Add(q.since(second), readings, silent)
	}
	e.Moments = history.Moments
	var spans []rehearsal.Span
	for _, s := range q.spans { // a second is long enough for a shortage and a crash that have nothing to do with each other
		short := score.Counts{score.Late: s.Lost[score.Late], score.Refused: s.Lost[score.Refused]}
		for _, counts := range []score.Counts{short, {score.Failed: s.Lost[score.Failed], score.Wrong: s.Lost[score.Wrong]}} {
			spans = append(spans, rehearsal.Span{From: q.since(s.From - 1), JudgedAt: q.since(s.At), Counts: counts})
		}
	}
	return rehearsal.DiagnoseSpans(e, spans)
}

// readingsAt takes an index of the seconds. A node is silent if it was a member then, as far as is known, and has no record.
func (q *Inquiry) readingsAt(i int) (readings []rehearsal.Reading, silent int) {
	silent = len(q.Missing)
	width := 1 + len(q.Subjects)
	var s sample
	decode := s.decoder()
	for _, part := range q.Parts {
		var p pulse
		if len(part.Records) != width*len(q.seconds) || p.decode(part.Records[i*width]) != nil {
			silent += int(flag(part.Oldest < q.seconds[i]))
			continue
		}
		reading := rehearsal.Reading{
			Node: part.Node, Site: part.Site, Machine: part.Machine, Cores: float64(p.cores) / 1000, IdleCores: float64(p.idleCores) / 1000,
			RoomFree: int(p.roomFree), Draining: p.draining != 0, Functions: map[string]rehearsal.FunctionReading{},
		}
		for j, subject := range q.Subjects {
			if decode(part.Records[i*width+1+j]) == nil {
				f := s.reading()
				f.Calls, f.Hosts = subject.Calls, subject.Hosts
				reading.Functions[subject.Name] = f
			}
		}
		readings = append(readings, reading)
	}
	return readings, silent
}

// missing leaves out what was over before the function was deployed.
func (q *Inquiry) missing() []Missing {
	from, members, left, joined := q.Deployed.Unix(), map[string]bool{}, map[string]int64{}, map[string]int64{}
	for _, m := range q.Missing {
		members[m.Node] = true
	}
	for _, part := range q.Parts {
		from, members[part.Node] = min(from, cmp.Or(part.Deployed, from)), true
		for name, at := range part.Left {
			left[name] = max(left[name], at)
		}
		maps.Copy(joined, part.Joined)
	}
	from = max(from, q.From)
	missing := append([]Missing{}, q.Missing...)
	for name, at := range left {
		if !members[name] && at > from {
			missing = append(missing, Missing{Node: name, Reason: "left", To: timeOf(at)})
		}
	}
	for _, part := range q.Parts {
		isNew := part.Oldest-joined[part.Node] < joiningTakes && (left[part.Node] == 0 || left[part.Node] > part.Oldest)
		if part.Oldest > from+1 && !isNew {
			missing = append(missing, Missing{Node: part.Node, Reason: "no_record", To: timeOf(part.Oldest)})
		}
		for _, gap := range part.Gaps {
			if gap.Abrupt && gap.To > from {
				missing = append(missing, Missing{Node: part.Node, Reason: "down", From: timeOf(gap.From), To: timeOf(gap.To)})
			}
		}
		if part.Trouble != "" {
			missing = append(missing, Missing{Node: part.Node, Reason: "disk", Detail: part.Trouble})
		}
	}
	slices.SortStableFunc(missing, func(a, b Missing) int { return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Node, b.Node)) })
	return missing
}
