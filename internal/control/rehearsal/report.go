package rehearsal

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Run is all that was seen of a rehearsal.
type Run struct {
	Evidence
	MaxLostPct     float64
	StoppedAt      time.Duration // 0 unless it was interrupted
	Gateways       int
	Generators     int // nodes; 0 if the command sent the load
	InvalidBecause []string
	Notes          []string // what the cluster itself says
}

// A Report is a rehearsal's result. Offered is the sum of the six counts after it.
type Report struct {
	Function       string   `json:"function"`
	Passed         bool     `json:"passed"`
	Valid          bool     `json:"valid"`
	InvalidBecause []string `json:"invalid_because"`
	Interrupted    bool     `json:"interrupted"`

	LostPct            float64 `json:"lost_pct"`
	MaxLostPct         float64 `json:"max_lost_pct"`
	WorstSecondLostPct float64 `json:"worst_second_lost_pct"`

	Offered    int64            `json:"offered"`
	Good       int64            `json:"good"`
	Late       int64            `json:"late"`
	Refused    int64            `json:"refused"`
	Failed     int64            `json:"failed"`
	Wrong      int64            `json:"wrong"` // the function's own errors
	Unanswered int64            `json:"unanswered"`
	Errors     map[string]int64 `json:"errors"`

	// With Purchases, the counts above are of buyers.
	Purchases *purchase.Result `json:"purchases,omitempty"`

	RanOut   Cause     `json:"ran_out"` // the first finding's; empty if nothing was lost
	Findings []Finding `json:"findings"`
	Notes    []string  `json:"notes"`
	// QuotaForLostSite is, by function, the least with which this load would outlive any one site; 0 if the others lack the room.
	QuotaForLostSite map[string]int `json:"quota_for_lost_site,omitempty"`

	DeadlineMS    float64 `json:"deadline_ms"`
	P50MS         float64 `json:"p50_ms"`
	P99MS         float64 `json:"p99_ms"`
	LagP99MS      float64 `json:"generator_lag_p99_ms"`
	PeakInstances int     `json:"peak_instances"`
	Quota         int     `json:"quota"`
	Page          string  `json:"page,omitempty"` // the path of the plots

	run Run
}

// Build scores a run.
func Build(run Run) *Report {
	t := run.Tally
	total, lag := score.Sum(t.Steps), t.Lag.Quantile(0.99)
	r := &Report{
		Function: run.Function, InvalidBecause: invalidBecause(run, lag), Interrupted: run.StoppedAt > 0,
		LostPct: total.LostPct(), MaxLostPct: run.MaxLostPct,
		Offered: total.Offered(), Good: total[score.Good], Late: total[score.Late], Refused: total[score.Refused],
		Failed: total[score.Failed], Wrong: total[score.Wrong], Unanswered: total[score.Unanswered], Errors: t.Errors,
		Findings: Diagnose(run.Evidence), Notes: append([]string{}, run.Notes...),
		DeadlineMS: score.Millis(run.Plan.Deadline), LagP99MS: score.Millis(lag),
		P50MS: score.Millis(t.Latency.Quantile(0.5)), P99MS: score.Millis(t.Latency.Quantile(0.99)), run: run,
	}
	r.Valid = len(r.InvalidBecause) == 0
	r.Passed = r.Valid && r.LostPct <= r.MaxLostPct
	if len(r.Findings) > 0 {
		r.RanOut = r.Findings[0].Cause
	}
	for second := range slices.Chunk(t.Steps, score.StepsPerSecond) {
		r.WorstSecondLostPct = max(r.WorstSecondLostPct, score.Sum(second).LostPct())
	}
	for _, m := range run.Moments {
		s := m.Functions[run.Function]
		r.PeakInstances, r.Quota = max(r.PeakInstances, s.Ready+s.Starting), max(r.Quota, s.Quota)
	}
	if t.Purchases != nil {
		r.Purchases = t.Purchases.Score(run.Plan.Purchase, nil)
	}
	r.adviseOnLostSite()
	if run.Plan.Samples {
		r.Notes = append(r.Notes, "The requests were the manifest's samples. If real ones do more, rehearse those with --requests.")
	}
	if len(run.Moments) > 0 && run.Moments[0].Functions[run.Function].Ready > 1 {
		ready := instances(run.Moments[0].Functions[run.Function].Ready)
		r.Notes = append(r.Notes, "It began with "+ready+" ready. A sale that begins with fewer may lose more.")
	}
	return r
}

func invalidBecause(run Run, lag time.Duration) []string {
	reasons, cure := append([]string{}, run.InvalidBecause...), "use a quieter machine, or --on-nodes"
	if run.Generators > 0 {
		cure = "send the load from a machine of its own, without --on-nodes"
	}
	if run.StoppedAt > 0 {
		reasons = append(reasons, fmt.Sprintf("it was interrupted after %.1f s", run.StoppedAt.Seconds()))
	} else if score.Sum(run.Tally.Steps).Offered() == 0 {
		reasons = append(reasons, "no request was sent; raise --to or --for")
	}
	if limit := run.Plan.MaxLag(); lag > limit {
		reasons = append(reasons, fmt.Sprintf("the load generator fell %s behind at p99, and may fall %s; %s", span(lag), span(limit), cure))
	}
	if run.Tally.Unsent > 0 {
		reasons = append(reasons, fmt.Sprintf("the load generator had no connection to spare for %d requests; %s", run.Tally.Unsent, cure))
	}
	return reasons
}

// Verdict is the result in one line.
func (r *Report) Verdict() string {
	word := "Failed"
	if r.Passed {
		word = "Passed"
	} else if !r.Valid {
		word = "Not valid"
	}
	return fmt.Sprintf("%s: %s lost %s of %s %s, and may lose %s.",
		word, r.Function, plot.Percent(r.LostPct), plot.Grouped(r.Offered), r.run.Plan.Unit(), plot.Percent(r.MaxLostPct))
}

// Title names what ran out.
func (f Finding) Title() string {
	titles := map[Cause]string{
		Image: "the image's way", Starts: "starts of instances", Host: "a host that it calls", Handler: "the handler's own time",
		Errors: "nothing, but requests failed", Unknown: "nothing that the nodes could see",
	}
	if f.Cause == Callee {
		return fmt.Sprintf("%s, a function that it calls (%s)", f.Function, Finding{Cause: f.Because}.Title())
	} else if title := titles[f.Cause]; title != "" {
		return title
	}
	return string(f.Cause)
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	var b strings.Builder
	fmt.Fprintln(&b, r.Verdict())
	for _, reason := range r.InvalidBecause {
		fmt.Fprintf(&b, "  The figures do not count: %s.\n", reason)
	}
	fmt.Fprintf(&b, "  %d within %s, %d late, %d refused, %d failed, %d with an error of the function's, %d unanswered\n",
		r.Good, span(r.run.Plan.Deadline), r.Late, r.Refused, r.Failed, r.Wrong, r.Unanswered)
	fmt.Fprintf(&b, "  Latency: median %s ms, p99 %s ms. Instances: at most %d, of a quota of %d.\n",
		plot.Rounded(r.P50MS), plot.Rounded(r.P99MS), r.PeakInstances, r.Quota)
	if r.Purchases != nil {
		b.WriteString(describePurchases(r.Purchases))
	}
	lead := "Ran out first"
	for _, f := range r.Findings {
		fmt.Fprintf(&b, "\n%s: %s; from %.1f s on, %d lost\n  %s\n  %s\n", lead, f.Title(), f.FromS, f.Lost, f.Evidence, f.Advice)
		lead = "Also"
	}
	fmt.Fprintln(&b)
	for _, note := range r.Notes {
		fmt.Fprintln(&b, "Note:", note)
	}
	if r.Page != "" {
		fmt.Fprintln(&b, "Plots:", r.Page)
	}
	_, err := io.WriteString(w, b.String())
	return err
}

// Describe words the load.
func (run Run) Describe() string {
	p, sender := run.Plan, "this machine"
	if run.Generators > 0 {
		sender = "their own nodes"
	}
	return fmt.Sprintf("from %g to %g %s a second in %v, for %v in all, sent to %d of the gateways by %s",
		p.From, p.To, p.Unit(), p.Ramp, p.For, run.Gateways, sender)
}
