// Package plot draws the charts of a run under load, as SVG.
package plot

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// A Run is what all charts of one run have in common. Its times are in seconds.
type Run struct {
	DurationS float64
	ScoreS    [2]float64 // the rest is shaded
	Marks     []Mark
}

// A Mark is an event of a run.
type Mark struct {
	AtS   float64
	Fault bool
}

// A Chart draws series over the time of a run, with its events marked.
type Chart struct {
	Run           Run
	Title         string
	Width, Height float64
	Series        []Series // back to front
	log           bool
	AtLeast       float64 // the least top of the scale, to match another chart's
	Limit         float64 // drawn as a dashed line; 0 for none
	LimitName     string
}

// A Series is one line or area of a chart.
type Series struct {
	Swatch
	Points []Point
	Fill   string // the colour of the area below; empty for none
	Bare   bool   // the area has no line along its top
}

// A Point is a value at a time.
type Point struct{ Seconds, Value float64 }

// Points puts each of a timeline's values in the middle of its step, and
// carries the first and last out to the ends.
func Points(values []float64, stepS float64) []Point {
	if len(values) == 0 {
		return nil
	}
	points := []Point{{0, values[0]}}
	for i, value := range values {
		points = append(points, Point{(float64(i) + 0.5) * stepS, value})
	}
	return append(points, Point{float64(len(values)) * stepS, values[len(values)-1]})
}

// Extent is the least positive value to be drawn, and the greatest.
func (ch Chart) Extent() (low, high float64) {
	low, high = math.Inf(1), max(ch.Limit, ch.AtLeast, 1)
	for _, s := range ch.Series {
		for _, p := range s.Points {
			if p.Value > 0 {
				low, high = min(low, p.Value), max(high, p.Value)
			}
		}
	}
	return min(low, high), high
}

// Draw draws the chart at the origin.
func (ch Chart) Draw(c *Canvas) {
	const left, top = 46, 48
	right, bottom := ch.Width-16, ch.Height-24
	x := LinearAxis(0, ch.Run.DurationS, int(ch.Width/70), left, right)
	low, high := ch.Extent()
	y := LinearAxis(0, high*1.08, 6, bottom, top)
	if ch.log {
		y = logAxis(low, high, bottom, top)
	}
	c.Heading(0, 16, ch.Title)

	for _, span := range [][2]float64{{0, ch.Run.ScoreS[0]}, {ch.Run.ScoreS[1], ch.Run.DurationS}} {
		from, to := x.At(span[0]), x.At(span[1])
		if c.Rect(from, top, to-from, bottom-top, "#f4f5f7", ""); to-from > 90 && ch.Limit == 0 {
			c.Text(from+6, top+15, "start", Muted, "not scored")
		}
	}
	for _, tick := range y.Ticks {
		c.Line(left, y.At(tick), right, y.At(tick), Rule, "")
		c.Text(left-7, y.At(tick)+4, "end", Muted, short(tick))
	}
	for _, tick := range x.Ticks {
		c.Line(x.At(tick), bottom, x.At(tick), bottom+4, Muted, "")
		c.Text(x.At(tick), bottom+18, "middle", Muted, Rounded(tick)+" s")
	}
	var legend []Swatch
	for _, s := range ch.Series {
		s.draw(c, x, y)
		if s.Name != "" {
			legend = slices.Insert(legend, 0, s.Swatch)
		}
	}
	c.Legend(right, 16, legend...)
	if ch.Limit > 0 {
		c.Line(left, y.At(ch.Limit), right, y.At(ch.Limit), Muted, `stroke-dasharray="5 4"`)
		c.Text(right, y.At(ch.Limit)-4, "end", Muted, ch.LimitName)
	}
	markEvents(c, ch.Run.Marks, x, y)
}

func (s Series) draw(c *Canvas, x, y Axis) {
	if len(s.Points) == 0 {
		return
	}
	var path strings.Builder
	move := 'M'
	for _, p := range s.Points {
		if y.log && p.Value <= 0 { // nothing was measured: leave a gap
			move = 'M'
			continue
		}
		fmt.Fprintf(&path, "%c%.1f %.1f", move, x.At(p.Seconds), y.At(p.Value))
		move = 'L'
	}
	if s.Fill != "" {
		c.Printf(`<path d="%sV%.1fH%.1fZ" fill="%s"/>`, &path, y.from, x.At(s.Points[0].Seconds), s.Fill)
	}
	if !s.Bare {
		c.Printf(`<path d="%s" fill="none" stroke="%s" stroke-width="1.6" stroke-linejoin="round"/>`, &path, s.Colour)
	}
}

// markEvents draws a line for each event, numbered as in the table of events.
// Numbers that would collide move aside, and too many become plain ticks.
func markEvents(c *Canvas, events []Mark, x, y Axis) {
	const radius = 8
	crowded := float64(len(events))*2*radius > (x.to-x.from)*0.6
	free := 0.0
	for i, e := range events {
		colour, at := Blue, x.At(e.AtS)
		if e.Fault {
			colour = Red
		}
		if crowded {
			c.Line(at, y.to-8, at, y.to, colour, "")
			continue
		}
		centre := max(at, free)
		free = centre + 2*radius + 1
		c.Printf(`<path d="M%.1f %.1fL%.1f %.1fV%.1f" fill="none" stroke="%s" stroke-dasharray="2 3"/>`, centre, y.to-6, at, y.to, y.from, colour)
		c.Printf(`<circle cx="%.1f" cy="%.1f" r="%d" fill="%s"/>`, centre, y.to-14, radius, colour)
		c.Printf(`<text x="%.1f" y="%.1f" text-anchor="middle" fill="#fff" font-size="10">%d</text>`, centre, y.to-10.5, i+1)
	}
}

// SVG is the chart as a drawing of its own.
func (ch Chart) SVG() string {
	var c Canvas
	ch.Draw(&c)
	return c.SVG(ch.Width, ch.Height, ch.Title)
}
