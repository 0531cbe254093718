// Package scrape reads instances' own metrics, and joins them into one page for Prometheus.
package scrape

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// The bounds on one instance's answer.
const (
	MaxBytes   = 1 << 20
	maxSamples = 10_000
	maxWait    = 5 * time.Second
)

// ErrGone is from Fetch, for an instance that has left service. It is not shown at all.
var ErrGone = errors.New("the instance has gone")

// A Target is one instance. Only one Handler may scrape it.
type Target struct {
	Function, Instance string
	Revision           int64
	// Fetch returns a page in the text format, and returns at once when ctx ends.
	Fetch func(ctx context.Context) ([]byte, error)

	inherits  bool
	firstPage []byte   // until it is parsed
	baseline  baseline // nil until then
	down      bool
}

// Inherited says, before any scrape, that the instance is a clone, and what its page was at its start.
// With none, it counts from its first scrape.
func (t *Target) Inherited(page []byte) { t.inherits, t.firstPage = true, page }

// read returns all of the instance's metrics, with those labels, or none.
func (t *Target) read(ctx context.Context, labels []*dto.LabelPair) ([]*dto.MetricFamily, error) {
	page, err := t.Fetch(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, errors.New("it did not answer in time")
	} else if err != nil {
		return nil, err
	}
	families, err := parse(page, labels)
	if err != nil || !t.inherits {
		return families, err
	}
	if t.baseline == nil {
		first, err := parse(t.firstPage, labels)
		if err != nil || t.firstPage == nil {
			first = families
		}
		t.baseline, t.firstPage = newBaseline(first), nil
	}
	t.baseline.subtractFrom(families)
	return families, nil
}

func parse(page []byte, labels []*dto.LabelPair) ([]*dto.MetricFamily, error) {
	if len(page) > MaxBytes || countSamples(page) > maxSamples {
		return nil, fmt.Errorf("it has more than %d samples, or %d bytes", maxSamples, MaxBytes)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	byName, err := parser.TextToMetricFamilies(bytes.NewReader(append(slices.Clip(page), '\n')))
	if bad, ok := errors.AsType[expfmt.ParseError](err); ok { // whose text quotes the page, which may hold anything
		return nil, fmt.Errorf("line %d is not in Prometheus's text format", bad.Line)
	} else if err != nil {
		return nil, err
	}
	for name, family := range byName {
		if isReservedName(name) {
			return nil, errors.New("it has a name that is reserved for forktree or Prometheus, such as up, or one that begins with forktree_")
		}
		for _, m := range family.Metric {
			m.Label, m.TimestampMs = relabel(m.Label, labels), nil
		}
		byName[name] = model.EscapeMetricFamily(family, model.UnderscoreEscaping)
	}
	// Gatherers refuse repeated series and labels, and names that collide.
	all := prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return slices.Collect(maps.Values(byName)), nil })
	families, err := prometheus.Gatherers{all}.Gather()
	if err != nil || slices.ContainsFunc(families, func(f *dto.MetricFamily) bool { return isReservedName(f.GetName()) }) {
		return nil, errors.New("it repeats a series, or has a name or a label that is not allowed")
	}
	return families, nil
}

func countSamples(page []byte) (samples int) {
	for line := range bytes.Lines(page) {
		if line[0] != '#' && line[0] != '\n' {
			samples++
		}
	}
	return samples
}

func isReservedName(name string) bool {
	switch name {
	case "up", "ALERTS", "ALERTS_FOR_STATE", "scrape_duration_seconds", "scrape_series_added":
		return true
	}
	return strings.HasPrefix(name, "forktree_") || strings.HasPrefix(name, "scrape_samples_")
}

// relabel adds ours. As Prometheus does, it renames an instance's own labels that are in the way.
func relabel(own, ours []*dto.LabelPair) []*dto.LabelPair {
	for _, label := range own {
		name := label.GetName()
		if name == model.JobLabel || slices.ContainsFunc(ours, func(l *dto.LabelPair) bool { return l.GetName() == name }) {
			label.Name = new(model.ExportedLabelPrefix + name)
		}
	}
	return append(own, ours...)
}
