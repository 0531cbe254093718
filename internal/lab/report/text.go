package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/forktree/forktree/internal/telemetry/plot"
)

// A figure is one row of a function's results.
type figure struct{ Name, Value string }

func (f *Function) figures() []figure {
	return slices.Concat([]figure{
		{"lost checkouts", plot.Percent(f.LostPct)},
		{"offered", plot.Grouped(f.Offered)},
		{"good", plot.Grouped(f.Good)},
		{"late", plot.Grouped(f.Late)},
		{"of those, from replaced data", plot.Grouped(f.Stale)},
		{"refused", plot.Grouped(f.Refused)},
		{"failed", plot.Grouped(f.Failed)},
		{"wrong", plot.Grouped(f.Wrong)},
		{"unanswered", plot.Grouped(f.Unanswered)},
		{"lost at dead nodes / sent late", plot.Grouped(f.AtDeadNodes) + " / " + plot.Grouped(f.SentLate)},
		{"calls for others' buyers", plot.Grouped(f.Called)},
		{"worst second", plot.Percent(f.WorstSecondLostPct)},
		{"worst site", plot.Percent(f.WorstSiteLostPct)},
		{"p50 / p99 / p99.9", fmt.Sprintf("%s / %s / %s ms", plot.Rounded(f.P50MS), plot.Rounded(f.P99MS), plot.Rounded(f.P999MS))},
		{"time to capacity", f.capacityText()},
		{"time to recover", fmt.Sprintf("%.1f s", f.RecoveredS)},
		{"cost ratio", f.costText()},
		{"clone: order to first answer", optional(f.CloneMS, " ms")},
		{"peak instances", plot.Grouped(int64(f.PeakInstances))},
		{"executions a request", fmt.Sprintf("%.3f", f.ExecutionsPerRequest)},
		{"images held at the start", strconv.Itoa(f.StagedImages)},
		{"forks: local / lazy / full", fmt.Sprintf("%d / %d / %d", f.Forks.Local, f.Forks.Lazy, f.Forks.Full)},
		{"replicas started", fmt.Sprint(f.Forks.Cold)},
		{"error of predicted copy times", f.predictionText()},
		{"tree depth", strconv.Itoa(f.TreeDepth)},
		{"orphans: seen / rescued / killed", fmt.Sprintf("%d / %d / %d", f.Orphans.Seen, f.Orphans.Rescued, f.Orphans.Killed)},
	}, f.copyFigures(), f.purchaseFigures())
}

func (f *Function) capacityText() string {
	if f.CapacityS == nil {
		return "never"
	}
	return fmt.Sprintf("%.1f s", *f.CapacityS)
}

func (f *Function) predictionText() string {
	if f.Prediction == nil {
		return "no copies"
	}
	return fmt.Sprintf("%.0f%%, the median of %d", f.Prediction.MedianErrorPct, len(f.Prediction.Placements))
}

func (f *Function) costText() string {
	if f.Good == 0 && f.Called == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", f.CostRatio)
}

func (r *Report) figures() []figure {
	promises, validity := "all kept", "yes"
	if n := r.Promises.Broken(); n > 0 {
		promises = fmt.Sprintf("%d BROKEN", n)
	}
	if !r.Valid {
		validity = "NO"
	}
	return append(r.fleetFigures(), figure{"promises", promises}, figure{"valid run", validity})
}

func (r *Report) fleetFigures() []figure {
	copyCPU := "unknown"
	if r.Network.CopyCPUS != nil {
		copyCPU = fmt.Sprintf("%.2f s", *r.Network.CopyCPUS)
	}
	return []figure{
		{"standby", cmp.Or(r.Standby, "-")},
		{"held by an idle node", fmt.Sprintf("%.0f MB, over %d nodes", r.IdleMB, r.IdleNodes)},
		{"CPU for each image copied", copyCPU},
		{"automatic scale-outs / failed", fmt.Sprintf("%d / %d", r.AutomaticScaleOuts.Count, r.AutomaticScaleOuts.Failed)},
		{"most images into a site", fmt.Sprintf("%.2f", r.Network.MaxImagesIntoSite)},
		{"most images out of a node", fmt.Sprintf("%.2f", r.Network.MaxImagesOutOfNode)},
		{"most links on a node", strconv.Itoa(r.Network.PeakLinks)},
		{"CPU an answer: nodes / instances", r.cpuText()},
		{"host CPU", fmt.Sprintf("%.0f%%", r.Host.CPUPct)},
		{"generator lag at p99", plot.Rounded(r.Host.GeneratorLagP99MS) + " ms"},
	}
}

// cpuText divides the scored window's CPU time by its correct answers and its calls.
func (r *Report) cpuText() string {
	var answers float64
	for _, f := range r.Functions {
		answers += float64(f.Good + f.Late + f.Called)
	}
	if answers == 0 || len(r.Host.CPUSeconds) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f / %.0f µs", 1e6*r.Host.CPUSeconds["nodes"]/answers, 1e6*r.Host.CPUSeconds["instances"]/answers)
}

// WriteSummary prints the report for a terminal. Its last line is
// lost_pct=<number>.
func (r *Report) WriteSummary(w io.Writer) error {
	var b strings.Builder
	fmt.Fprintf(&b, "%s, policy %s, seed %d, %s\n", r.Scenario, r.Policy, r.Seed, r.Testbed)
	table := tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(r.Functions)) {
		writeRows(table, name, nil, r.Functions[name].figures())
	}
	writeRows(table, "fleet", nil, r.figures())
	table.Flush()
	b.WriteString("\n")
	for _, s := range r.ScaleOuts {
		fmt.Fprintf(&b, "scale-out: %s\n", s)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Functions)) {
		for _, p := range r.Functions[name].Publishes {
			fmt.Fprintf(&b, "publish: %s %s\n", name, p)
		}
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&b, "note: %s\n", note)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&b, "violation: %s\n", violation)
	}
	for _, reason := range r.InvalidBecause {
		fmt.Fprintf(&b, "invalid: %s\n", reason)
	}
	// Six places show one buyer lost in a hundred million.
	fmt.Fprintf(&b, "lost_pct=%s\n", strconv.FormatFloat(math.Round(r.LostPct*1e6)/1e6, 'f', -1, 64))
	_, err := io.WriteString(w, b.String())
	return err
}

func (s ScaleOut) String() string {
	text := fmt.Sprintf("%s to %d: %s with %d after %.2f s", s.Function, s.Wanted, s.Outcome, s.Ready, s.TookS)
	if s.Reason != "" {
		text += " (" + s.Reason + ")"
	}
	return text
}

// WriteComparison prints reports side by side, a column for each.
func WriteComparison(w io.Writer, reports ...*Report) error {
	if len(reports) == 0 {
		return nil
	}
	titles := columnTitles(reports)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	columns := make([][]figure, len(reports))
	for _, name := range slices.Sorted(maps.Keys(reports[0].Functions)) {
		for i, r := range reports {
			columns[i] = nil
			if f := r.Functions[name]; f != nil {
				columns[i] = f.figures()
			}
		}
		writeRows(table, name, titles, columns...)
	}
	for i, r := range reports {
		columns[i] = r.figures()
	}
	writeRows(table, "fleet", titles, columns...)
	return table.Flush()
}

// columnTitles names each report by its policy and whatever else differs.
func columnTitles(reports []*Report) []string {
	var scenarios, seeds, testbeds bool
	for _, r := range reports {
		scenarios = scenarios || r.Scenario != reports[0].Scenario
		seeds = seeds || r.Seed != reports[0].Seed
		testbeds = testbeds || r.Testbed != reports[0].Testbed
	}
	titles := make([]string, len(reports))
	for i, r := range reports {
		titles[i] = r.Policy
		if scenarios {
			titles[i] += ", " + r.Scenario
		}
		if seeds {
			titles[i] += fmt.Sprintf(", seed %d", r.Seed)
		}
		if testbeds {
			titles[i] += ", " + string(r.Testbed)
		}
	}
	return titles
}

// writeRows prints a section with the first column's rows. Another column may
// be nil.
func writeRows(table io.Writer, heading string, titles []string, columns ...[]figure) {
	fmt.Fprintf(table, "\n%s\n", strings.Join(append([]string{heading}, titles...), "\t"))
	for row, first := range columns[0] {
		cells := []string{fmt.Sprintf("  %-32s", first.Name)}
		for _, column := range columns {
			if row >= len(column) {
				cells = append(cells, "-")
			} else {
				cells = append(cells, column[row].Value)
			}
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
}

func optional(x *float64, unit string) string {
	if x == nil {
		return "-"
	}
	return plot.Rounded(*x) + unit
}
