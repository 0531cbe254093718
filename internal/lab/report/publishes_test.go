package report

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

// The event is at 2 s, so answers from the old data are late from 17 s on.
func TestFreshnessAndStaleAnswers(t *testing.T) {
	s, err := scenario.Parse("x.yaml", []byte(`{fleet: {sites: [2]}, events: [{at_s: 2, do: publish, function: f, warmed: true}],
functions: [{name: f, heap_mb: 8, service_ms: 1, quota: 2, traffic: {rps: [[0, 100], [30, 100]]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	published := map[int]PublishObservation{2: {Ended: 3 * time.Second, WireShares: []float64{1, 0.1, 0.2}}}
	for _, c := range []struct {
		oldUntil  time.Duration
		published map[int]PublishObservation
		late      int64
		want      string
	}{
		{5 * time.Second, published, 0, "at 2 s: published after 1.0 s, fresh after 3 s, wire share 0.2"},
		{20 * time.Second, published, 300, "at 2 s: published after 1.0 s, fresh after 18 s, wire share 0.2"},
		{time.Hour, published, 1300, "at 2 s: published after 1.0 s, fresh after -, wire share 0.2"},
		{time.Hour, nil, 0, "at 2 s: failed"},
	} {
		own, sent, tally := NewTally(s), new(Tally), NewTally(s)
		for due := time.Duration(0); due < s.Duration(); due += 10 * time.Millisecond {
			version := 2
			if due < c.oldUntil {
				version = 1
			}
			own.Add(0, 0, due, time.Millisecond, Good)
			own.AddVersion(0, 0, due, time.Millisecond, version)
		}
		text, _ := json.Marshal(own)
		if err := json.Unmarshal(text, sent); err != nil {
			t.Fatal(err)
		}
		if err := tally.Merge(sent); err != nil {
			t.Fatal(err)
		}
		r := Build(s, tally, Observations{Functions: map[string]FunctionObservations{"f": {Published: c.published}}})
		f := r.Functions["f"]
		if f.Late != c.late || f.Stale != c.late || f.Offered != 3000 || r.LostPct != f.LostPct || f.Publishes[0].String() != c.want {
			t.Errorf("with old data until %v: %d of %d late, %v%% lost, %v", c.oldUntil, f.Late, f.Offered, r.LostPct, f.Publishes)
		}
		if _, err := r.HTML(); err != nil || r.Valid != (c.published != nil) {
			t.Errorf("the run is invalid because %q; its page: %v", r.InvalidBecause, err)
		}
	}
}

func TestCalledFunctionsAreScoredThroughTheirCallers(t *testing.T) {
	s, err := scenario.Parse("x.yaml", []byte(`{fleet: {sites: [2]}, functions: [
{name: shop, heap_mb: 8, service_ms: 1, quota: 2, calls: [pricing, rates], traffic: {rps: [[0, 100], [30, 100]]}},
{name: pricing, heap_mb: 8, service_ms: 1, quota: 2}, {name: rates, heap_mb: 8, service_ms: 1, quota: 2}],
events: [{at_s: 2, do: publish, function: pricing}, {at_s: 2, do: publish, function: rates}]}`))
	if err != nil {
		t.Fatal(err)
	}
	tally := NewTally(s)
	for due := time.Duration(0); due < s.Duration(); due += 10 * time.Millisecond {
		version := 1 + int(due/(20*time.Second))
		tally.Add(0, 0, due, time.Millisecond, Good)
		tally.AddVersion(0, 0, due, time.Millisecond, 1, DataRead{1, version}, DataRead{2, version})
	}
	published := FunctionObservations{Executions: 3000, Published: map[int]PublishObservation{2: {Ended: 3 * time.Second}}}
	// A buyer is lost once, whether one callee's data was old or both.
	for _, seen := range []map[string]FunctionObservations{{"rates": published}, {"pricing": published, "rates": published}} {
		r := Build(s, tally, Observations{Functions: seen})
		shop, rates := r.Functions["shop"], r.Functions["rates"]
		if shop.Stale != 300 || r.LostPct != 10 {
			t.Errorf("%d answers were stale, and %v%% lost", shop.Stale, r.LostPct)
		}
		if rates.Offered != 0 || rates.Called != 3000 || rates.ExecutionsPerRequest != 1 || *rates.Publishes[0].FreshS != 18 {
			t.Errorf("rates had %d buyers and %d calls, each run %v times; %v", rates.Offered, rates.Called, rates.ExecutionsPerRequest, rates.Publishes)
		}
		if err := r.Write(t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}
