package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/plot"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"percent":  plot.Percent,
	"rounded":  plot.Rounded,
	"optional": optional,
	"grouped":  plot.Grouped,
	"count":    func(n int) string { return plot.Grouped(int64(n)) },
	"number":   func(index int) int { return index + 1 },
	"isFault":  func(do string) bool { return scenario.Action(do).IsFault() },
	"some":     plot.Some,
	"style":    plot.Style,
}).Parse(pageSource))

// A page is what page.html is filled from.
type page struct {
	*Report
	Nodes    int
	Sections []section
	Links    template.HTML
	Fleet    []figure
	Kept     []promise
}

// A section is one function's part of the page.
type section struct {
	*Function
	Name                                    string
	Capacity, Cost                          string
	Figures                                 [][]figure // in columns
	Copies                                  [][]string
	Load, Instances, Latency, Tree, AllRows template.HTML
}

type promise struct {
	Text       string
	Violations int
}

// HTML renders report.html, which has no scripts and loads nothing.
func (r *Report) HTML() ([]byte, error) {
	p := page{Report: r, Nodes: scenario.Fleet{Sites: r.Sites}.NodeCount(), Fleet: r.fleetFigures(), Kept: []promise{
		{"A published snapshot is stored on two nodes", r.Promises.PublishedTwice},
		{"A clone serves memory from exactly one snapshot", r.Promises.OneSnapshot},
		{"Every invocation gets one response or an explicit error", r.Promises.OneResponse},
		{"Every scale-out ends, ready or failed, within 30 s", r.Promises.ScaleOutEnds},
		{"The quota is never exceeded", r.Promises.Quota},
		{"No node holds more links than it has slots", r.Promises.LinkSlots},
	}}
	if len(r.Network.Links) > 0 {
		p.Links = template.HTML(r.linkChart().SVG())
	}
	for _, name := range slices.Sorted(maps.Keys(r.Functions)) {
		p.Sections = append(p.Sections, r.section(name))
	}
	var out bytes.Buffer
	if err := pageTemplate.Execute(&out, p); err != nil {
		return nil, fmt.Errorf("render the report: %w", err)
	}
	return out.Bytes(), nil
}

// section trusts the drawings as HTML because a canvas escapes all its text.
func (r *Report) section(name string) section {
	f := r.Functions[name]
	figures := f.figures()[1:] // the loss is in the headline
	s := section{
		Function: f, Name: name, Capacity: f.capacityText(), Cost: f.costText(),
		Figures:   slices.Collect(slices.Chunk(figures, (len(figures)+1)/2)),
		Copies:    f.copyTable(),
		Load:      template.HTML(r.run().Load(f.Timeline).SVG()),
		Instances: template.HTML(r.run().Instances(f.Timeline, f.Quota).SVG()),
		Latency:   template.HTML(r.run().Latency(f.Timeline, r.DeadlineMS).SVG()),
	}
	if len(f.Tree) > maxNodeRows {
		s.Tree, s.AllRows = template.HTML(siteTree(f.Tree)), template.HTML(nodeTree(f.Tree))
	} else if len(f.Tree) > 0 {
		s.Tree = template.HTML(nodeTree(f.Tree))
	}
	return s
}
