package scrape

import (
	"cmp"
	"strings"

	dto "github.com/prometheus/client_model/go"
)

// A baseline holds, by series, the totals that a clone was born with. Every clone has the same, from one warm-up.
type baseline map[string][]float64

func newBaseline(families []*dto.MetricFamily) baseline {
	b := baseline{}
	for _, family := range families {
		for _, m := range family.Metric {
			if totals := totalsOf(m); len(totals) > 0 && totals[0] > 0 {
				b[seriesKey(family, m)] = totals
			}
		}
	}
	return b
}

// subtractFrom leaves what the clone has counted itself. It forgets a series that the program has reset or removed.
func (b baseline) subtractFrom(families []*dto.MetricFamily) {
	kept := make(map[string]bool, len(b))
	for _, family := range families {
		for _, m := range family.Metric {
			key := seriesKey(family, m)
			inherited := b[key]
			if inherited == nil || wasReset(inherited, totalsOf(m)) {
				continue
			}
			kept[key] = true
			changeTotals(m, func(total float64) float64 {
				total, inherited = total-inherited[0], inherited[1:]
				return total
			})
		}
	}
	for key := range b {
		if !kept[key] {
			delete(b, key)
		}
	}
}

func wasReset(before, now []float64) bool {
	if len(before) != len(now) {
		return true
	}
	const sum = 1 // which falls with a negative observation
	for i := range now {
		if i != sum && now[i] < before[i] {
			return true
		}
	}
	return false
}

func seriesKey(family *dto.MetricFamily, m *dto.Metric) string {
	parts := []string{family.GetName()}
	for _, label := range m.Label {
		parts = append(parts, label.GetName(), label.GetValue())
	}
	return strings.Join(parts, "\xff")
}

func totalsOf(m *dto.Metric) (totals []float64) {
	changeTotals(m, func(total float64) float64 {
		totals = append(totals, total)
		return total
	})
	return totals
}

// changeTotals visits a counter's value, or else the count, the sum and any buckets. A gauge has no totals.
func changeTotals(m *dto.Metric, change func(float64) float64) {
	switch h, s := m.Histogram, m.Summary; {
	case m.Counter != nil:
		changeTotal(m.Counter.Value, change)
	case s != nil:
		changeTotal(s.SampleCount, change)
		changeTotal(s.SampleSum, change)
	case h != nil && h.SampleCountFloat == nil:
		changeTotal(h.SampleCount, change)
		changeTotal(h.SampleSum, change)
		for _, bucket := range h.Bucket {
			changeTotal(bucket.CumulativeCount, change)
		}
	}
}

// changeTotal visits an absent one as 0, and leaves it absent.
func changeTotal[T uint64 | float64](total *T, change func(float64) float64) {
	total = cmp.Or(total, new(T))
	*total = T(change(float64(*total)))
}
