// Package metrics shows a node to Prometheus. It keeps no count of its own: a
// scrape reads those that the node keeps anyway. No label names an instance, a
// snapshot or another node, so the series do not grow with the fleet or a spike.
package metrics

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Handler serves what gather reports, with the usual metrics of a Go process.
func Handler(gather func(Sink)) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(gather), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

type collector func(Sink)

// Describe sends nothing, which tells the registry to check at each scrape.
func (collector) Describe(chan<- *prometheus.Desc)       {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(Sink{out: out}) }

// A Sink takes one scrape's samples. Their names gain the prefix "forktree_".
type Sink struct {
	out           chan<- prometheus.Metric
	names, values []string
}

// With returns a sink whose samples have one more label.
func (s Sink) With(name, value string) Sink {
	n := len(s.names)
	return Sink{s.out, append(s.names[:n:n], name), append(s.values[:n:n], value)}
}

func (s Sink) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("forktree_"+name, help, s.names, nil)
}

// Gauge reports a present value.
func (s Sink) Gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value, s.values...)
}

// Flag is a gauge of 0 or 1.
func (s Sink) Flag(name, help string, set bool) {
	if set {
		s.Gauge(name, help, 1)
	} else {
		s.Gauge(name, help, 0)
	}
}

// Counter reports a total since the node started.
func (s Sink) Counter(name, help string, total uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, float64(total), s.values...)
}

// Durations reports a histogram, given the count within each bound.
func (s Sink) Durations(name, help string, count uint64, sum time.Duration, within map[time.Duration]uint64) {
	buckets := make(map[float64]uint64, len(within))
	for bound, n := range within {
		buckets[float64(bound)/float64(time.Second)] = n
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count, sum.Seconds(), buckets, s.values...)
}
