package report

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/plot"
)

func (r *Report) run() plot.Run {
	run := plot.Run{DurationS: r.DurationS, ScoreS: r.ScoreS}
	for _, e := range r.Events {
		run.Marks = append(run.Marks, plot.Mark{AtS: e.AtS, Fault: scenario.Action(e.Do).IsFault()})
	}
	return run
}

func (r *Report) linkChart() plot.Chart {
	lines := []plot.Series{
		{Swatch: plot.Swatch{Name: "out of a node", Colour: plot.Amber}},
		{Swatch: plot.Swatch{Name: "out of a site", Colour: plot.Violet}},
		{Swatch: plot.Swatch{Name: "into a site", Colour: plot.Blue}},
	}
	for _, s := range r.Network.Links {
		for i, mbit := range []float64{s.NodeOutMbit, s.SiteOutMbit, s.SiteInMbit} {
			if s.AtS >= 0 && s.AtS <= r.DurationS {
				lines[i].Points = append(lines[i].Points, plot.Point{Seconds: s.AtS, Value: mbit})
			}
		}
	}
	return plot.Chart{
		Run: r.run(), Title: "The busiest links, Mbit/s", Width: 1080, Height: 240,
		Limit: r.Network.SiteLinkMbit, LimitName: "a site's link", Series: lines,
	}
}

// WriteLoadChart writes offered against answered load as a standalone SVG,
// with a panel for each report and function, all on one scale.
func WriteLoadChart(w io.Writer, reports ...*Report) error {
	const width, height, margin = 860, 240, 16
	var panels []plot.Chart
	var peak float64
	for i, title := range columnTitles(reports) {
		r := reports[i]
		for _, name := range slices.Sorted(maps.Keys(r.Functions)) {
			panel := r.run().Load(r.Functions[name].Timeline)
			panel.Width, panel.Height, panel.Title = width, height, title
			if len(r.Functions) > 1 {
				panel.Title += ", " + name
			}
			panel.Title += ": " + plot.Percent(r.Functions[name].LostPct) + " lost"
			_, high := panel.Extent()
			panels, peak = append(panels, panel), max(peak, high)
		}
	}
	if len(panels) == 0 {
		return errors.New("there is no report to draw")
	}
	var c plot.Canvas
	top := margin
	for _, panel := range panels {
		panel.AtLeast = peak
		c.Printf(`<g transform="translate(%d %d)">`, margin, top)
		panel.Draw(&c)
		c.Printf(`</g>`)
		top += height + margin
	}
	caption := fmt.Sprintf("Requests a second, by when they were due. Scenario %s, test bed: %s.", reports[0].Scenario, reports[0].Testbed)
	c.Text(margin, float64(top+6), "start", plot.Muted, caption)
	_, err := io.WriteString(w, c.SVG(width+2*margin, float64(top+6+margin), caption))
	return err
}
