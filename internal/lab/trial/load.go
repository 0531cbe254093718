package trial

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// longestLoad only has to outlast any test.
const longestLoad = 20 * time.Minute

// A Load is steady open-loop traffic, whose every answer the oracle checks.
type Load struct {
	// Start is what the records' times count from. It is set by Stop.
	Start time.Time

	trial *Trial
	good  atomic.Int64
	stop  func() Records
}

// Offer sends that many requests a second to the named nodes, or to all, until Stop.
func (tr *Trial) Offer(function string, rate float64, nodes ...string) *Load {
	f := tr.function(function)
	s := tr.scenario
	s.Deadline, s.Score = f.Deadline, scenario.Window{To: longestLoad}
	s.Functions = []scenario.Function{{
		Name: f.Name, HeapMB: f.HeapMB, Incompressible: incompressible, Lookups: lookups, Writes: writes,
		Service: f.Service, RequestKB: f.RequestKB, Quota: f.Quota,
		Traffic: scenario.Traffic{RPS: []scenario.Point{{Rate: rate}, {At: longestLoad, Rate: rate}}},
	}}
	enough := make(chan struct{})
	job := load.Job{
		Scenario: &s, Gateways: map[string]string{}, Enough: enough,
		RecordPath: filepath.Join(tr.Home(), fmt.Sprint("records-", len(tr.loads))), Patience: time.Minute,
	}
	for _, n := range tr.Nodes {
		if len(nodes) == 0 || slices.Contains(nodes, n.Name) {
			job.Gateways[n.Name] = n.GatewayURL()
		}
	}

	l := &Load{trial: tr}
	var summary *load.Summary
	var err error
	var running sync.WaitGroup
	began := make(chan struct{})
	begin := sync.OnceFunc(func() { close(began) })
	running.Go(func() {
		defer begin()
		summary, err = load.Run(context.Background(), job, func(p load.Progress) { l.good.Store(p.Good); begin() })
	})
	l.stop = sync.OnceValue(func() Records {
		close(enough)
		if running.Wait(); err != nil {
			tr.t.Errorf("the load on %s: %v", function, err)
			return nil
		}
		l.Start = summary.Start
		return tr.replay(job.RecordPath, summary.Start)
	})
	tr.loads = append(tr.loads, l)
	<-began
	return l
}

func (tr *Trial) replay(path string, start time.Time) (records Records) {
	for r, err := range load.Records(path) {
		if err != nil {
			tr.t.Errorf("read the load's record: %v", err)
			break
		}
		tr.checker.Record(start, r)
		records = append(records, r)
	}
	return records
}

// AwaitGood waits for that many more correct and timely answers.
func (l *Load) AwaitGood(more int64) {
	l.trial.t.Helper()
	from := l.good.Load()
	clustertest.Eventually(l.trial.t, func() error {
		if got := l.good.Load() - from; got < more {
			return fmt.Errorf("%d good answers have come, of %d awaited", got, more)
		}
		return nil
	})
}

// Stop ends the traffic, waits for its answers and gives them to the checker.
func (l *Load) Stop() Records { return l.stop() }

// StopLossless is Stop for a load of which every request must be answered rightly.
func (l *Load) StopLossless() Records {
	l.trial.t.Helper()
	records := l.Stop()
	if endings := records.Endings(); len(records) == 0 || endings[Correct] != len(records) {
		l.trial.t.Errorf("every request should have been answered, but they ended as %v", endings)
	}
	return records
}

// Records are what a load's requests got back.
type Records []load.Record

// Correct is the ending of a request with a right answer, however late.
const Correct = "correct"

// Endings counts the records by verdict, platform error code or failure on the wire.
func (records Records) Endings() map[string]int {
	endings := map[string]int{}
	for _, r := range records {
		switch {
		case r.Transport != load.Answered:
			endings[r.Transport.String()]++
		case r.Problem:
			endings[r.Code]++
		default:
			endings[r.Verdict.String()]++
		}
	}
	return endings
}
