package gateway

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func withRevisions(listed ...Revision) *Function {
	f := &Function{}
	f.revisions.Store(&revisions{})
	f.SetRevisions(listed)
	return f
}

func TestClientsCannotReadEitherSidesMetrics(t *testing.T) {
	f := withRevisions(Revision{1, "a", true, 50, "/metrics"}, Revision{2, "b", true, 50, "/admin/stats?format=text"}, Revision{3, "c", false, 0, "/old"})
	for want, uris := range map[bool]string{
		true:  `/metrics /metrics?a /metrics#a /metrics/ /metrics/a //metrics /a/../metrics /METRICS /%6detrics /metrics;a /admin%2Fstats`,
		false: `/ /metric /metrics2 /a/metrics /?/metrics /admin /old`,
	} {
		for uri := range strings.FieldsSeq(uris) {
			if f.hides(uri) != want {
				t.Errorf("%s is hidden: %v", uri, !want)
			}
		}
	}
}

func TestARevisionsCountsOutlastARenewalButNotTheRevision(t *testing.T) {
	f := withRevisions(Revision{1, "a", true, 50, ""}, Revision{2, "b", true, 50, ""})
	expect := func(want map[int64][5]uint64) {
		t.Helper()
		got := map[int64][5]uint64{}
		for _, c := range f.RevisionCounters() {
			got[c.Number] = c.ByClass
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	expect(map[int64][5]uint64{1: {}, 2: {}}) // so that Prometheus sees the first failure as a rise
	f.countAnswer("a", 200)
	f.SetRevisions([]Revision{{1, "a", true, 50, ""}, {2, "renewed", true, 50, ""}})
	for _, snapshot := range []string{"b", "renewed", "unknown", ""} {
		f.countAnswer(snapshot, 503)
	}
	expect(map[int64][5]uint64{1: {1: 1}, 2: {4: 2}})
	f.SetRevisions([]Revision{{2, "renewed", true, 50, ""}})
	expect(map[int64][5]uint64{2: {4: 2}})
}

// BenchmarkCountingByRevision is all that a request does for it.
func BenchmarkCountingByRevision(b *testing.B) {
	main, canary := strings.Repeat("a", 64), strings.Repeat("b", 64)
	for name, path := range map[string]string{"plain": "", "with metrics": "/metrics"} {
		f := withRevisions(Revision{1, main, true, 50, path}, Revision{2, strings.Clone(canary), true, 50, path})
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f.hides("/checkout/12345?seats=2")
				f.countsOf(canary).countTime(time.Millisecond, time.Second, true)
				f.countsOf(canary).countStatus(200)
			}
		})
	}
}
