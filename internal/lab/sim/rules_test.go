package sim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/fair"
)

// smallWorld has one site of four nodes, and the given functions and events.
func smallWorld(t *testing.T, text string) *world {
	t.Helper()
	s, err := scenario.Parse("small.yaml", []byte("fleet: {sites: [4], instances_per_node: 8}\ndeadline_ms: 250\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(Options{Scenario: s, Policy: policy.All()[0], Standby: policy.StandbyOn, Costs: FleetCosts()})
}

func (w *world) playSoundly(t *testing.T) *report.Report {
	t.Helper()
	if err := w.play(t.Context()); err != nil {
		t.Fatal(err)
	}
	r := w.report()
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
	return r
}

// at runs f at a time of the scenario's, which is not known before set-up has ended.
func (w *world) at(when time.Duration, f func()) {
	w.every(time.Millisecond, nil, func() bool {
		if w.now < w.zero+when {
			return true
		}
		f()
		return false
	})
}

func TestCallerHoldsItsLaneThroughItsCalls(t *testing.T) {
	w := smallWorld(t, `functions:
  - {name: checkout, heap_mb: 10, service_ms: 1, quota: 12, calls: [pricing, fraud], traffic: {rps: [[0, 50], [4, 50]]}}
  - {name: pricing, heap_mb: 10, service_ms: 20, quota: 8}
  - {name: fraud, heap_mb: 10, service_ms: 30, quota: 8}`)
	checkout := w.playSoundly(t).Functions["checkout"]
	if checkout.P50MS < 51 || checkout.P50MS > 60 {
		t.Errorf("a checkout takes %v ms, though it and its callees work for 51", checkout.P50MS)
	}
	for _, callee := range w.functions[1:] {
		if got := callee.results()[answered]; got < int(checkout.Good) || checkout.Good == 0 {
			t.Errorf("%s answered %d calls for %d checkouts", callee.Name, got, checkout.Good)
		}
	}
}

func TestBuyersGetThroughBesideABot(t *testing.T) {
	lostBuyers := func(toldApart bool) (lost int) {
		w := smallWorld(t, `functions:
  - {name: checkout, heap_mb: 10, service_ms: 10, quota: 4, start: {instances: 4}, traffic: {rps: [[0, 1200], [6, 1200]]}}`)
		isBuyer := func(a scenario.Arrival) bool { return a.Due/time.Microsecond%20 == 0 }
		w.clientOf = func(a scenario.Arrival) fair.Client {
			if toldApart && isBuyer(a) {
				return fair.Client(a.Due)
			}
			return 1
		}
		w.overseeEnd = func(b *buyer, r result) {
			if isBuyer(b.Arrival) && b.Due > time.Second && r != answered {
				lost++
			}
		}
		w.playSoundly(t)
		return lost
	}
	if alike, apart := lostBuyers(false), lostBuyers(true); alike < 100 || apart > alike/20 {
		t.Errorf("%d buyers are lost if they look like the bot, and %d if they do not", alike, apart)
	}
}

func TestOnlyIdempotentRequestsOutliveTheirInstances(t *testing.T) {
	for _, idempotent := range []bool{false, true} {
		w := smallWorld(t, `functions:
  - {name: browse, heap_mb: 10, service_ms: 40, quota: 32, start: {instances: 4}, traffic: {rps: [[0, 300], [3, 300]]}}
events:
  - {at_s: 2, do: kill, target: any-instance, count: 8}`)
		w.at(0, func() { w.functions[0].idempotent = idempotent })
		if failed := w.playSoundly(t).Functions["browse"].Failed; (failed == 0) != idempotent {
			t.Errorf("with idempotent %v, %d requests failed", idempotent, failed)
		}
	}
}

func TestCanaryGetsItsShare(t *testing.T) {
	const percent = 20
	w := smallWorld(t, `functions:
  - {name: checkout, heap_mb: 10, service_ms: 10, quota: 32, start: {instances: 4}, traffic: {rps: [[0, 600], [12, 600]]}}`)
	w.at(0, func() {
		f := w.functions[0]
		canary, record := f.newSnapshot(), *f.record
		w.machines[0].stored, canary.storedOn = append(w.machines[0].stored, canary), []string{w.machines[0].name}
		record.Canary, record.Percent = canary.revision(), percent
		f.record = &record
		w.notifyAll()
	})
	var answers [3]float64 // by version
	w.overseeEnd = func(b *buyer, _ result) {
		if b.Due > 8*time.Second {
			answers[b.version]++
		}
	}
	lost := w.playSoundly(t).Functions["checkout"].LostPct
	if got := 100 * answers[2] / (answers[1] + answers[2]); !(math.Abs(got-percent) < 2) || lost > 0 {
		t.Errorf("the canary answered %.1f%% for %d%%, and %.2f%% were lost", got, percent, lost)
	}
}

func TestIdleFunctionsAddLittlePlanningAndWakeInTime(t *testing.T) {
	planning := func(others int, rps float64) time.Duration {
		var text strings.Builder
		text.WriteString(`score: [6, 12]
functions:
  - {name: checkout, heap_mb: 50, service_ms: 5, quota: 16, traffic: {rps: [[0, 0], [6, 0], [9, 1500], [12, 1500]]}}`)
		for i := range others {
			fmt.Fprintf(&text, "\n  - {name: f%d, heap_mb: 1, service_ms: 1, quota: 1, start: {instances: 0},", i)
			fmt.Fprintf(&text, " traffic: {rps: [[0, %g], [12, %[1]g]]}}", rps)
		}
		w := smallWorld(t, text.String())
		w.Scenario.Fleet.InstancesPerNode = 32
		if lost := w.playSoundly(t).Functions["checkout"].LostPct; lost > 0 {
			t.Errorf("beside %d functions with %g requests a second, %.2f%% were lost", others, rps, lost)
		}
		return w.machines[0].planningTime
	}
	alone, idle, busy := planning(0, 0), planning(60, 0), planning(60, 20)
	if idle > 2*alone || busy < 10*alone {
		t.Errorf("the planner works for %v with one function, %v with 60 idle ones beside it, and %v if those are busy", alone, idle, busy)
	}
}

func TestDeadSitesBuyersSpreadEvenlyOverTheFleet(t *testing.T) {
	w := smallWorld(t, `functions:
  - {name: checkout, heap_mb: 10, service_ms: 1, quota: 8, traffic: {rps: [[0, 1], [1, 1]]}}`)
	w.Scenario.Fleet.Sites = []int{4, 4, 4}
	w = newWorld(w.Options)
	w.playSoundly(t)
	for _, m := range w.sites[0].machines {
		m.node.kill()
	}
	entered := map[string]int{}
	for range 800 {
		entered[w.entry(&buyer{}).name]++
	}
	for n := range w.nodes {
		if entered[n.name] != 100 {
			t.Fatalf("they enter at %v", entered)
		}
	}
}

func TestOneServersRestoreLeavesTheOtherCoresFree(t *testing.T) {
	w := smallWorld(t, `functions:
  - {name: checkout, runtime: java, heap_mb: 10, service_ms: 1, quota: 8, traffic: {rps: [[0, 1], [1, 1]]}}`)
	w.playSoundly(t)
	d := w.machines[0].node.deployments[0]
	for _, atOnce := range []int{1, 32} {
		began, used := w.now, d.machine.cores.used(w.now)
		var last *restore
		for range atOnce {
			last = d.beginRestore(0)
		}
		wait := d.compute(d.machine, 0, 0)
		w.advance(w.now + 2*time.Second)
		work := float64(atOnce) * d.fn.costs.ForkCPU.Seconds()
		if took := last.endsAt - began; took.Seconds() < 0.95*work/w.Costs.Cores || d.machine.cores.used(w.now)-used < 0.99*work {
			t.Errorf("%d restores took only %v, or were not paid for", atOnce, took)
		}
		if wait > time.Duration(1+atOnce/8)*timeSlice {
			t.Errorf("a request waits %v behind %d restores", wait, atOnce)
		}
	}
}
