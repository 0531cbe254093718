package report

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// A chart draws series over the time of a run, with its events marked.
type chart struct {
	report        *Report
	title         string
	width, height float64
	series        []series // back to front
	log           bool
	atLeast       float64 // the least top of the scale, to match another chart's
	limit         float64 // drawn as a dashed line; 0 for none
	limitName     string
}

type series struct {
	swatch
	points []point
	fill   string // the colour of the area below; empty for none
	bare   bool   // the area has no line along its top
}

type point struct{ seconds, value float64 }

// plot puts each of a timeline's values in the middle of its step, and
// carries the first and last out to the ends.
func plot(values []float64, stepS float64) []point {
	if len(values) == 0 {
		return nil
	}
	points := []point{{0, values[0]}}
	for i, value := range values {
		points = append(points, point{(float64(i) + 0.5) * stepS, value})
	}
	return append(points, point{float64(len(values)) * stepS, values[len(values)-1]})
}

func (r *Report) loadChart(f *Function) chart {
	t := f.Timeline
	return chart{report: r, title: "Requests a second, by when they were due", width: 1080, height: 300, series: []series{
		{swatch: swatch{"lost", "#f3a9a4"}, points: plot(t.Offered, t.StepS), fill: "#f3a9a4", bare: true},
		{swatch: swatch{"answered in time", "#9ad6ce"}, points: plot(t.Good, t.StepS), fill: "#9ad6ce", bare: true},
		{swatch: swatch{"offered", ink}, points: plot(t.Offered, t.StepS)},
	}}
}

func (r *Report) instanceChart(f *Function) chart {
	return chart{
		report: r, title: "Instances, starting ones included", width: 530, height: 250, limit: float64(f.Quota), limitName: "quota",
		series: []series{{swatch: swatch{colour: blue}, points: plot(f.Timeline.Instances, f.Timeline.StepS), fill: "#dbe4fa"}},
	}
}

func (r *Report) latencyChart(f *Function) chart {
	t := f.Timeline
	return chart{
		report: r, title: "Latency of correct answers, ms", width: 530, height: 250, log: true, limit: r.DeadlineMS, limitName: "deadline",
		series: []series{
			{swatch: swatch{"p99", amber}, points: plot(t.P99MS, t.LatencyStepS)},
			{swatch: swatch{"p50", teal}, points: plot(t.P50MS, t.LatencyStepS)},
		},
	}
}

func (r *Report) linkChart() chart {
	lines := []series{{swatch: swatch{"out of a node", amber}}, {swatch: swatch{"out of a site", violet}}, {swatch: swatch{"into a site", blue}}}
	for _, s := range r.Network.Links {
		for i, mbit := range []float64{s.NodeOutMbit, s.SiteOutMbit, s.SiteInMbit} {
			if s.AtS >= 0 && s.AtS <= r.DurationS {
				lines[i].points = append(lines[i].points, point{s.AtS, mbit})
			}
		}
	}
	return chart{
		report: r, title: "The busiest links, Mbit/s", width: 1080, height: 240,
		limit: r.Network.SiteLinkMbit, limitName: "a site's link", series: lines,
	}
}

// extent is the least positive value to be drawn, and the greatest.
func (ch chart) extent() (low, high float64) {
	low, high = math.Inf(1), max(ch.limit, ch.atLeast, 1)
	for _, s := range ch.series {
		for _, p := range s.points {
			if p.value > 0 {
				low, high = min(low, p.value), max(high, p.value)
			}
		}
	}
	return min(low, high), high
}

func (ch chart) draw(c *canvas) {
	const left, top = 46, 48
	right, bottom := ch.width-16, ch.height-24
	x := linearAxis(0, ch.report.DurationS, int(ch.width/70), left, right)
	low, high := ch.extent()
	y := linearAxis(0, high*1.08, 6, bottom, top)
	if ch.log {
		y = logAxis(low, high, bottom, top)
	}
	c.heading(0, 16, ch.title)

	for _, span := range [][2]float64{{0, ch.report.ScoreS[0]}, {ch.report.ScoreS[1], ch.report.DurationS}} {
		from, to := x.at(span[0]), x.at(span[1])
		if c.rect(from, top, to-from, bottom-top, "#f4f5f7", ""); to-from > 90 && ch.limit == 0 {
			c.text(from+6, top+15, "start", muted, "not scored")
		}
	}
	for _, tick := range y.ticks {
		c.line(left, y.at(tick), right, y.at(tick), rule, "")
		c.text(left-7, y.at(tick)+4, "end", muted, short(tick))
	}
	for _, tick := range x.ticks {
		c.line(x.at(tick), bottom, x.at(tick), bottom+4, muted, "")
		c.text(x.at(tick), bottom+18, "middle", muted, rounded(tick)+" s")
	}
	var legend []swatch
	for _, s := range ch.series {
		if s.draw(c, x, y); s.name != "" {
			legend = slices.Insert(legend, 0, s.swatch)
		}
	}
	c.legend(right, 16, legend...)
	if ch.limit > 0 {
		c.line(left, y.at(ch.limit), right, y.at(ch.limit), muted, `stroke-dasharray="5 4"`)
		c.text(right, y.at(ch.limit)-4, "end", muted, ch.limitName)
	}
	markEvents(c, ch.report.Events, x, y)
}

func (s series) draw(c *canvas, x, y axis) {
	if len(s.points) == 0 {
		return
	}
	var path strings.Builder
	move := 'M'
	for _, p := range s.points {
		if y.log && p.value <= 0 { // nothing was measured: leave a gap
			move = 'M'
			continue
		}
		fmt.Fprintf(&path, "%c%.1f %.1f", move, x.at(p.seconds), y.at(p.value))
		move = 'L'
	}
	if s.fill != "" {
		c.printf(`<path d="%sV%.1fH%.1fZ" fill="%s"/>`, &path, y.from, x.at(s.points[0].seconds), s.fill)
	}
	if !s.bare {
		c.printf(`<path d="%s" fill="none" stroke="%s" stroke-width="1.6" stroke-linejoin="round"/>`, &path, s.colour)
	}
}

// markEvents draws a line for each event, numbered as in the table of events.
// Numbers that would collide move aside, and too many become plain ticks.
func markEvents(c *canvas, events []Event, x, y axis) {
	const radius = 8
	crowded := float64(len(events))*2*radius > (x.to-x.from)*0.6
	free := 0.0
	for i, e := range events {
		colour, at := blue, x.at(e.AtS)
		if scenario.Action(e.Do).IsFault() {
			colour = red
		}
		if crowded {
			c.line(at, y.to-8, at, y.to, colour, "")
			continue
		}
		centre := max(at, free)
		free = centre + 2*radius + 1
		c.printf(`<path d="M%.1f %.1fL%.1f %.1fV%.1f" fill="none" stroke="%s" stroke-dasharray="2 3"/>`, centre, y.to-6, at, y.to, y.from, colour)
		c.printf(`<circle cx="%.1f" cy="%.1f" r="%d" fill="%s"/>`, centre, y.to-14, radius, colour)
		c.printf(`<text x="%.1f" y="%.1f" text-anchor="middle" fill="#fff" font-size="10">%d</text>`, centre, y.to-10.5, i+1)
	}
}

func (ch chart) svg() string {
	var c canvas
	ch.draw(&c)
	return c.svg(ch.width, ch.height, ch.title)
}

// WriteLoadChart writes offered against answered load as a standalone SVG,
// with a panel for each report and function, all on one scale.
func WriteLoadChart(w io.Writer, reports ...*Report) error {
	const width, height, margin = 860, 240, 16
	var panels []chart
	var peak float64
	for i, title := range columnTitles(reports) {
		r := reports[i]
		for _, name := range slices.Sorted(maps.Keys(r.Functions)) {
			panel := r.loadChart(r.Functions[name])
			panel.width, panel.height, panel.title = width, height, title
			if len(r.Functions) > 1 {
				panel.title += ", " + name
			}
			panel.title += ": " + percent(r.Functions[name].LostPct) + " lost"
			_, high := panel.extent()
			panels, peak = append(panels, panel), max(peak, high)
		}
	}
	if len(panels) == 0 {
		return errors.New("there is no report to draw")
	}
	var c canvas
	top := margin
	for _, panel := range panels {
		panel.atLeast = peak
		c.printf(`<g transform="translate(%d %d)">`, margin, top)
		panel.draw(&c)
		c.printf(`</g>`)
		top += height + margin
	}
	caption := fmt.Sprintf("Requests a second, by when they were due. Scenario %s, test bed: %s.", reports[0].Scenario, reports[0].Testbed)
	c.text(margin, float64(top+6), "start", muted, caption)
	_, err := io.WriteString(w, c.svg(width+2*margin, float64(top+6+margin), caption))
	return err
}
