package scrape

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"

	"github.com/forktree/forktree/internal/sys/panics"
)

// Path is where a node serves its instances' metrics.
const Path = "/metrics/instances"

// A Handler scrapes all of a node's targets at once, whenever it is asked. Requests that overlap share one scrape.
type Handler struct {
	Site, Node string
	Targets    func() []*Target
	// WentDown is told why, each time that a target's scrapes begin to fail.
	WentDown func(*Target, error)

	flight singleflight.Group
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	page, _, _ := h.flight.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), waitFor(r))
		defer cancel()
		return join(h.gather(ctx)), nil
	})
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	_, _ = w.Write(page.([]byte))
}

// waitFor leaves time to answer, so that one instance that hangs cannot fail the whole scrape.
func waitFor(r *http.Request) time.Duration {
	timeout, err := time.ParseDuration(r.Header.Get("X-Prometheus-Scrape-Timeout-Seconds") + "s")
	if err != nil || timeout <= 0 {
		return maxWait
	}
	return min(timeout/2, maxWait)
}

func (h *Handler) gather(ctx context.Context) []*dto.MetricFamily {
	targets := h.Targets()
	results := make([][]*dto.MetricFamily, len(targets))
	var all sync.WaitGroup
	for i, t := range targets {
		all.Go(func() { results[i] = h.scrape(ctx, t) })
	}
	all.Wait()
	return slices.Concat(results...)
}

func (h *Handler) scrape(ctx context.Context, t *Target) (families []*dto.MetricFamily) {
	label := func(name, value string) *dto.LabelPair { return &dto.LabelPair{Name: &name, Value: &value} }
	labels := []*dto.LabelPair{
		label("function", t.Function), label("instance", t.Instance), label("node", h.Node),
		label("revision", strconv.FormatInt(t.Revision, 10)), label("site", h.Site),
	}
	defer func() {
		if bug := recover(); bug != nil {
			panics.Report(slog.Default(), "the metrics of "+t.Instance, bug)
			families = []*dto.MetricFamily{up(labels, 0)}
		}
	}()
	families, err := t.read(ctx, labels)
	wasDown := t.down
	t.down = err != nil
	switch {
	case err == nil:
		return append(families, up(labels, 1))
	case errors.Is(err, ErrGone):
		return nil
	case !wasDown:
		h.WentDown(t, err)
	}
	return []*dto.MetricFamily{up(labels, 0)}
}

func up(labels []*dto.LabelPair, value float64) *dto.MetricFamily {
	return &dto.MetricFamily{
		Name: new("forktree_instance_up"), Help: new("Whether the instance's own metrics could be read."), Type: dto.MetricType_GAUGE.Enum(),
		Metric: []*dto.Metric{{Label: labels, Gauge: &dto.Gauge{Value: &value}}},
	}
}

// join writes one page. A name can have only one type there, so it gets none if the instances disagree.
func join(families []*dto.MetricFamily) []byte {
	slices.SortStableFunc(families, compareFamilies)
	var merged []*dto.MetricFamily
	users := map[string]int{}
	for _, f := range families {
		if last := len(merged) - 1; last >= 0 && compareFamilies(merged[last], f) == 0 {
			merged[last].Metric = append(merged[last].Metric, f.Metric...)
			continue
		}
		merged = append(merged, f)
		for _, name := range namesOf(f) {
			users[name]++
		}
	}
	var page, part bytes.Buffer
	for _, f := range merged {
		if f.Help != nil {
			f.Help = new(strings.ReplaceAll(strings.ToValidUTF8(*f.Help, "?"), "\x00", "?"))
		}
		part.Reset()
		if _, err := expfmt.MetricFamilyToText(&part, f); err != nil {
			continue
		}
		disputed := slices.ContainsFunc(namesOf(f), func(name string) bool { return users[name] > 1 })
		for _, line := range withoutAbsent(f, part.Bytes()) {
			if !disputed || line[0] != '#' {
				page.Write(line)
			}
		}
	}
	return page.Bytes()
}

// withoutAbsent returns the lines of a family's text. The writer gives each summary and histogram a sum and a count, even if it had none.
func withoutAbsent(f *dto.MetricFamily, text []byte) [][]byte {
	var sums, counts int // so far
	return slices.DeleteFunc(slices.Collect(bytes.Lines(text)), func(line []byte) bool {
		switch name, _, _ := bytes.Cut(line, []byte("{")); string(name) {
		case f.GetName() + "_sum":
			h, s := cmp.Or(f.Metric[sums].Histogram, &dto.Histogram{}), cmp.Or(f.Metric[sums].Summary, &dto.Summary{})
			sums++
			return h.SampleSum == nil && s.SampleSum == nil
		case f.GetName() + "_count":
			h, s := cmp.Or(f.Metric[counts].Histogram, &dto.Histogram{}), cmp.Or(f.Metric[counts].Summary, &dto.Summary{})
			counts++
			return h.SampleCount == nil && h.SampleCountFloat == nil && s.SampleCount == nil
		}
		return false
	})
}

func compareFamilies(a, b *dto.MetricFamily) int {
	return cmp.Or(strings.Compare(a.GetName(), b.GetName()), cmp.Compare(a.GetType(), b.GetType()))
}

func namesOf(f *dto.MetricFamily) []string {
	name := f.GetName()
	switch f.GetType() {
	case dto.MetricType_COUNTER, dto.MetricType_GAUGE, dto.MetricType_UNTYPED:
		return []string{name}
	}
	return []string{name, name + "_count", name + "_sum", name + "_bucket"}
}
