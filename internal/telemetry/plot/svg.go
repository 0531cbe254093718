package plot

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The palette stays distinct for readers who confuse red and green.
const (
	Ink    = "#1c2430"
	Muted  = "#667085"
	Rule   = "#e4e7ec"
	Teal   = "#0e8a7d"
	Blue   = "#3563d9"
	Amber  = "#d98a0b"
	Red    = "#d6453d"
	Violet = "#8250c4"
)

// A Canvas collects SVG elements. It styles them with attributes alone, so a
// drawing looks the same in a page and in a file of its own.
type Canvas struct{ strings.Builder }

// Printf adds a line of SVG as it is.
func (c *Canvas) Printf(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

// Line takes further attributes in more.
func (c *Canvas) Line(x1, y1, x2, y2 float64, colour, more string) {
	c.Printf(`<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" %s/>`, x1, y1, x2, y2, colour, more)
}

// Rect takes further attributes in more.
func (c *Canvas) Rect(x, y, width, height float64, colour, more string) {
	c.Printf(`<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s" %s/>`, x, y, max(width, 0), height, colour, more)
}

// Text takes an anchor of "start", "middle" or "end".
func (c *Canvas) Text(x, y float64, anchor, colour, text string) {
	c.Printf(`<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`, x, y, anchor, colour, html.EscapeString(text))
}

// Heading draws a title.
func (c *Canvas) Heading(x, y float64, text string) {
	c.Printf(`<text x="%.1f" y="%.1f" fill="%s" font-size="14" font-weight="600">%s</text>`, x, y, Ink, html.EscapeString(text))
}

// A Swatch is one entry of a legend.
type Swatch struct{ Name, Colour string }

// Legend draws swatches in a row that ends at right.
func (c *Canvas) Legend(right, y float64, swatches ...Swatch) {
	for i := len(swatches) - 1; i >= 0; i-- {
		right -= textWidth(swatches[i].Name)
		c.Text(right, y, "start", Muted, swatches[i].Name)
		c.Rect(right-14, y-9, 10, 10, swatches[i].Colour, `rx="2"`)
		right -= 26
	}
}

// textWidth is an estimate, since the font is the reader's.
func textWidth(text string) float64 { return 6.6 * float64(len([]rune(text))) }

// SVG wraps the drawing; label describes it to a screen reader.
func (c *Canvas) SVG(width, height float64, label string) string {
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %.0f %.0f" role="img" aria-label="%s" `+
		`font-family="system-ui,-apple-system,'Segoe UI',Helvetica,Arial,sans-serif" font-size="12">`+"\n"+
		`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n%s</svg>\n", width, height, html.EscapeString(label), c.String())
}

// An Axis maps values to a span of pixels.
type Axis struct {
	low, high float64
	from, to  float64 // the pixels of low and high
	log       bool
	Ticks     []float64
}

// LinearAxis has at most about the given number of ticks, at round values.
func LinearAxis(low, high float64, ticks int, from, to float64) Axis {
	if !(high-low > 1e-6) {
		high = low + 1
	}
	a := Axis{low: low, high: high, from: from, to: to}
	step := roundStep((high - low) / float64(ticks))
	for i := range ticks + 1 {
		if tick := (math.Ceil(low/step-1e-9) + float64(i)) * step; tick <= high+step/1e6 {
			a.Ticks = append(a.Ticks, tick)
		}
	}
	return a
}

// roundStep is the least of 1, 2 or 5 times a power of ten that is not below x.
func roundStep(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, multiple := range []float64{1, 2, 5} {
		if multiple*power >= x {
			return multiple * power
		}
	}
	return 10 * power
}

// logAxis spans whole powers of ten around two positive values.
func logAxis(low, high, from, to float64) Axis {
	first := math.Floor(math.Log10(low))
	last := max(math.Ceil(math.Log10(high)), first+1)
	a := Axis{low: math.Pow(10, first), high: math.Pow(10, last), from: from, to: to, log: true}
	for power := first; power <= last; power++ {
		a.Ticks = append(a.Ticks, math.Pow(10, power))
	}
	return a
}

// At is a value's pixel. A value beyond the axis lies at its end.
func (a Axis) At(value float64) float64 {
	value = min(max(value, a.low), a.high)
	part := (value - a.low) / (a.high - a.low)
	if a.log {
		part = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return a.from + part*(a.to-a.from)
}

// short writes a tick's value in few characters.
func short(x float64) string {
	switch {
	case x >= 1e6:
		return Rounded(x/1e6) + "M"
	case x >= 1e3:
		return Rounded(x/1e3) + "k"
	}
	return Rounded(x)
}
