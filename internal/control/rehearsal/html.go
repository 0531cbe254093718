package rehearsal

import (
	"bytes"
	"cmp"
	_ "embed"
	"html/template"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/telemetry/plot"
	"github.com/forktree/forktree/internal/telemetry/score"
)

//go:embed page.html
var pageSource string

// maxCalleeCharts keeps the page of a function with many callees readable.
const maxCalleeCharts = 16

// HTML renders the page of plots, which has no scripts and loads nothing.
func (r *Report) HTML() ([]byte, error) {
	page, err := template.New("page").Funcs(template.FuncMap{
		"style": plot.Style, "percent": plot.Percent, "rounded": plot.Rounded, "grouped": plot.Grouped, "errorList": errorList,
		"svg":    func(c plot.Chart) template.HTML { return template.HTML(c.SVG()) }, // a canvas escapes all its text
		"number": func(index int) int { return index + 1 },
		"prose":  prose,
	}).Parse(pageSource)
	if err != nil {
		return nil, err
	}
	charts := r.charts()
	var out bytes.Buffer
	err = page.Execute(&out, map[string]any{"Report": r, "Load": r.run.Describe(), "Wide": charts[0], "Charts": charts[1:]})
	return out.Bytes(), err
}

// prose sets what is between backquotes as code.
func prose(text string) template.HTML {
	parts := strings.Split(template.HTMLEscapeString(text), "`")
	for i := 1; i < len(parts); i += 2 {
		parts[i] = "<code>" + parts[i] + "</code>"
	}
	return template.HTML(strings.Join(parts, ""))
}

func (r *Report) charts() []plot.Chart {
	end := min(cmp.Or(r.run.StoppedAt, r.run.Plan.For), r.run.Plan.For)
	frame := plot.Run{DurationS: end.Seconds(), ScoreS: [2]float64{0, end.Seconds()}}
	for _, f := range r.Findings {
		frame.Marks = append(frame.Marks, plot.Mark{AtS: f.FromS, Fault: true})
	}
	busy, quotas := plot.Series{Swatch: plot.Swatch{Colour: plot.Violet}}, map[string]int{}
	for _, m := range r.run.Moments {
		if m.At > 0 && m.At <= end {
			busy.Points = append(busy.Points, plot.Point{Seconds: m.At.Seconds(), Value: 100 * (1 - m.IdleShare)})
		}
		for name, s := range m.Functions {
			quotas[name] = s.Quota
		}
	}
	own := r.run.timeline(r.Function, end)
	charts := []plot.Chart{
		frame.Load(own), frame.Instances(own, r.Quota), frame.Latency(own, r.DeadlineMS),
		{Run: frame, Title: "The fleet's cores in use, %", Width: 530, Height: 250, AtLeast: 100, Series: []plot.Series{busy}},
	}
	delete(quotas, r.Function)
	for _, callee := range slices.Sorted(maps.Keys(quotas))[:min(len(quotas), maxCalleeCharts)] {
		chart := frame.Instances(r.run.timeline(callee, end), quotas[callee])
		chart.Title = "Instances of " + callee
		charts = append(charts, chart)
	}
	return charts
}

func (run Run) timeline(function string, end time.Duration) score.Timeline {
	var samples []score.InstanceSample
	for _, m := range run.Moments {
		s := m.Functions[function]
		samples = append(samples, score.InstanceSample{At: m.At, Count: s.Ready + s.Starting})
	}
	t, slice := run.Tally, score.SliceOf(run.Plan.For)
	return score.NewTimeline(t.Steps[:score.Spans(end, score.Step)], t.LatencyOverTime[:score.Spans(end, slice)], slice, end, samples)
}
