package plot

import (
	_ "embed"
	"html/template"

	"github.com/forktree/forktree/internal/telemetry/score"
)

//go:embed page.css
var style string

// Style is the style sheet of a page of charts.
func Style() template.CSS { return template.CSS(style) }

// Load charts the requests that were offered against those answered in time.
func (r Run) Load(t score.Timeline) Chart {
	return Chart{Run: r, Title: "Requests a second, by when they were due", Width: 1080, Height: 300, Series: []Series{
		{Swatch: Swatch{"lost", "#f3a9a4"}, Points: Points(t.Offered, t.StepS), Fill: "#f3a9a4", Bare: true},
		{Swatch: Swatch{"answered in time", "#9ad6ce"}, Points: Points(t.Good, t.StepS), Fill: "#9ad6ce", Bare: true},
		{Swatch: Swatch{"offered", Ink}, Points: Points(t.Offered, t.StepS)},
	}}
}

// Instances charts a function's instances under its quota.
func (r Run) Instances(t score.Timeline, quota int) Chart {
	return Chart{
		Run: r, Title: "Instances, starting ones included", Width: 530, Height: 250, Limit: float64(quota), LimitName: "quota",
		Series: []Series{{Swatch: Swatch{Colour: Blue}, Points: Points(t.Instances, t.StepS), Fill: "#dbe4fa"}},
	}
}

// Latency charts the median and the 99th percentile beside the deadline.
func (r Run) Latency(t score.Timeline, deadlineMS float64) Chart {
	return Chart{
		Run: r, Title: "Latency of correct answers, ms", Width: 530, Height: 250, log: true, Limit: deadlineMS, LimitName: "deadline",
		Series: []Series{
			{Swatch: Swatch{"p99", Amber}, Points: Points(t.P99MS, t.LatencyStepS)},
			{Swatch: Swatch{"p50", Teal}, Points: Points(t.P50MS, t.LatencyStepS)},
		},
	}
}
