package losses

import (
	"fmt"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/plot"
)

// mostMissingShown bounds the lines about nodes. The JSON has them all.
const mostMissingShown = 10

// Clock words a time in the reader's zone.
func Clock(t time.Time) string { return t.Local().Format("Jan 2 15:04:05") }

// Text words the report for a terminal.
func (r *Report) Text() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s lost %s of %s requests (%s), from %s to %s.\n",
		r.Function, plot.Grouped(r.Lost), plot.Grouped(r.Offered), plot.Percent(r.LostPct), Clock(r.Since), Clock(r.Until))
	if r.Offered > 0 {
		fmt.Fprintf(&b, "  %d within %s ms, %d late, %d refused, %d failed, %d with a 5xx or 429 of the function's\n",
			r.Good, plot.Rounded(r.DeadlineMS), r.Late, r.Refused, r.Failed, r.Wrong)
	}
	if r.Offered > 0 && r.MeanHandlerMS > 0 {
		fmt.Fprintf(&b, "  On average an answer waited %s ms for an instance, and took %s ms in the handler.\n", plot.Rounded(r.MeanWaitMS), plot.Rounded(r.MeanHandlerMS))
	}
	if r.RateLimited > 0 {
		fmt.Fprintf(&b, "  %s more were beyond a limit for their client or for streams.\n", plot.Grouped(r.RateLimited))
	}
	if r.Queued+r.Admitted > 0 {
		fmt.Fprintf(&b, "  The waiting room gave %s buyers a place. It let %s in, after %s s on average.\n",
			plot.Grouped(r.Queued), plot.Grouped(r.Admitted), plot.Rounded(r.MeanQueueS))
	}
	lead := "Ran out first"
	for _, f := range r.Findings {
		fmt.Fprintf(&b, "\n%s: %s; from %s on, %d lost\n  %s\n  %s\n", lead, f.Title, Clock(f.From), f.Lost, f.Evidence, f.Advice)
		lead = "Also"
	}
	if len(r.Missing)+len(r.Notes) > 0 {
		fmt.Fprintln(&b)
	}
	for _, m := range r.Missing[:min(len(r.Missing), mostMissingShown)] {
		fmt.Fprintln(&b, "Missing:", m)
	}
	if more := len(r.Missing) - mostMissingShown; more > 0 {
		fmt.Fprintf(&b, "Missing: %d more, which --json lists.\n", more)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(&b, "Note:", note)
	}
	return b.String()
}

func (m Missing) String() string {
	switch m.Reason {
	case Unreachable:
		return fmt.Sprintf("all that entered at %s, which does not answer (%s).", m.Node, m.Detail)
	case TooOld:
		return fmt.Sprintf("all that entered at %s, whose version of forktree keeps no record.", m.Node)
	case "left":
		return fmt.Sprintf("all that entered at %s, which left the cluster with its record on %s.", m.Node, Clock(m.To))
	case "no_record":
		return fmt.Sprintf("any that entered at %s before %s, when its record begins.", m.Node, Clock(m.To))
	case "down":
		return fmt.Sprintf("what was sent to %s while it was dead or stalled, between %s and %s, and in its last second before.", m.Node, Clock(m.From), Clock(m.To))
	}
	return fmt.Sprintf("some that entered at %s (%s).", m.Node, m.Detail)
}
