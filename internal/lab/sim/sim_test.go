package sim

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/plan/quota"
)

const scenarios = "../../../scenarios/"

func load(t testing.TB, path string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func options(t testing.TB, name, policyName string) Options {
	t.Helper()
	p, err := policy.Named(policyName)
	if err != nil {
		t.Fatal(err)
	}
	return Options{Scenario: load(t, scenarios+name+".yaml"), Policy: p, Costs: FleetCosts()}
}

func run(t testing.TB, o Options) *report.Report {
	t.Helper()
	r, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Err(); err != nil {
		t.Fatal(err, r.Violations)
	}
	return r
}

func TestASeedGivesTheSameBytes(t *testing.T) {
	output := func(name string, seed uint64) []byte {
		var all bytes.Buffer
		o := options(t, name, policy.Default)
		o.Scenario.Seed, o.Trace, o.Events = seed, &all, &all
		if err := json.NewEncoder(&all).Encode(run(t, o)); err != nil {
			t.Fatal(err)
		}
		return all.Bytes()
	}
	for _, name := range []string{"chaos-16", "orphans-16", "slots-24"} {
		first := output(name, 1)
		if !bytes.Equal(first, output(name, 1)) {
			t.Errorf("two runs of %s differ; look for a range over a map", name)
		}
		if bytes.Equal(first, output(name, 2)) {
			t.Errorf("the seed makes no difference to %s", name)
		}
	}
}

// Knative's policies are left to package policy, since their decider is a program to build.
func TestEveryPolicyKeepsThePromises(t *testing.T) {
	for _, p := range policy.All() {
		for _, name := range []string{"onsale-16", "burst-16"} {
			if p.Knative {
				continue
			}
			t.Run(name+"/"+p.Name, func(t *testing.T) {
				t.Parallel()
				if f := run(t, options(t, name, p.Name)).Functions["checkout"]; f.Good < f.Offered/3 {
					t.Errorf("only %d of %d answers were good", f.Good, f.Offered)
				}
			})
		}
	}
}

func TestNoImageBeatsTheWire(t *testing.T) {
	o := options(t, "burst-16", policy.Default)
	o.Costs.NodeMbit = 2000
	f := o.Scenario.Functions[0]
	floor := float64(f.HeapMB) * f.Incompressible * 8 / o.Costs.NodeMbit
	fetched := 0
	for _, h := range run(t, o).Functions[f.Name].Tree {
		if h.Parent != "" && h.WholeS > h.StartS {
			if fetched++; h.WholeS-h.StartS < floor {
				t.Errorf("%s got its image in %.2f s, and the wire needs %.2f s", h.Node, h.WholeS-h.StartS, floor)
			}
		}
	}
	if fetched == 0 {
		t.Error("no image was fetched")
	}
}

// On these small machines, turning the first requests away once took the two
// holders so long that the whole tree gave them up.
func TestSwampedHoldersStillSendTheImage(t *testing.T) {
	t.Parallel()
	o := options(t, "fleet/burst-320", policy.Default)
	costs, err := LoadCosts("../../../journal/measurements/reports/fleet/costs-320-b.yaml")
	if err != nil {
		t.Fatal(err)
	}
	o.Costs, o.Scenario.Seed = costs, 223
	if r := run(t, o); r.ScaleOuts[0].Outcome != "ready" || r.Functions["checkout"].CapacityS == nil {
		t.Errorf("the request ended as %+v, and %.1f%% were lost", r.ScaleOuts[0], r.Functions["checkout"].LostPct)
	}
}

func TestPlantedBugsAreNoticed(t *testing.T) {
	for promise, test := range map[string]struct {
		plant func(*node)
		count func(report.Promises) int
	}{
		"quota": {
			func(n *node) {
				n.functions[0].parcels[n.index] = []quota.Parcel{{ID: n.name, Count: 8}}
				n.syncCatalog()
			},
			func(p report.Promises) int { return p.Quota },
		},
		"link slots": {
			func(n *node) { n.slotsUsed = -100 },
			func(p report.Promises) int { return p.LinkSlots },
		},
		"one response": {
			func(n *node) {
				core := n.deployments[0].core
				for _, w := range slices.Collect(core.Waiters) {
					core.Dequeue(w)
				}
			},
			func(p report.Promises) int { return p.OneResponse },
		},
		"one snapshot": {
			func(n *node) {
				for _, img := range n.images {
					img.lost = true
				}
			},
			func(p report.Promises) int { return p.OneSnapshot },
		},
		"scale-out ends": {
			func(n *node) { n.automatics = append(n.automatics, &automatic{id: n.name, node: n, began: n.now}) },
			func(p report.Promises) int { return p.ScaleOutEnds },
		},
	} {
		t.Run(promise, func(t *testing.T) {
			t.Parallel()
			w := newWorld(options(t, "burst-16", "lazy-only"))
			w.Scenario.Fleet.LinkSlots, w.Scenario.Functions[0].Quota = 1, 64
			w.every(time.Millisecond, nil, func() bool {
				if at := w.now - w.zero; at == time.Second || at == 1100*time.Millisecond {
					for n := range w.nodes {
						test.plant(n)
					}
				}
				return true
			})
			if err := w.play(t.Context()); err != nil {
				t.Fatal(err)
			}
			if test.count(w.report().Promises) == 0 {
				t.Error("no violation was counted")
			}
		})
	}
}

func TestSharingIsMaxMinFair(t *testing.T) {
	perStep := func(bytes float64) *resource { return &resource{perSecond: bytes / flowStep.Seconds()} }
	wide, narrow := perStep(1000), perStep(100)
	claims := []*claim{
		{uses: []use{{wide, 1}, {narrow, 1}}, wanted: 1e6},
		{uses: []use{{wide, 1}}, wanted: 60},
		{uses: []use{{wide, 1}}, wanted: 1e6},
		{uses: []use{{wide, 2}}, wanted: 1e6},
	}
	share(0, 1, append([]*claim{}, claims...))
	for i, want := range []float64{100, 60, 280, 280} {
		if got := claims[i].granted; math.Abs(got-want) > 1 {
			t.Errorf("claim %d got %.1f, want %.0f", i, got, want)
		}
	}
}

func TestCostsComeFromAFile(t *testing.T) {
	from := func(text string) (Costs, error) {
		path := filepath.Join(t.TempDir(), "costs.yaml")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		return LoadCosts(path)
	}
	want := OneMachineCosts()
	want.SiteRTTs = [][]time.Duration{{0, time.Millisecond}, {time.Millisecond, 0}}
	text, _ := yaml.Marshal(want)
	if got, err := from(string(text)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	for text, complaint := range map[string]string{"forks: 1ms": "forks", "fork: -1ms": "fork must", "cores: 0": "cores", "site_rtts: [[1ms, 2ms]]": "rows"} {
		if _, err := from(text); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q gave %v; want a word about %s", text, err, complaint)
		}
	}
}

func TestCalibrationTakesUnitCosts(t *testing.T) {
	o := Options{Scenario: load(t, "testdata/calibrate/images.yaml"), Policy: policy.All()[0], Costs: OneMachineCosts()}
	if f := o.Scenario.Functions[0]; o.Costs.sizeOf(f) != o.Costs.sizeOf(calibrationImage) {
		t.Fatal("calibrationImage is not the scenario's function")
	}
	images := run(t, o)
	images.Host.CPUSeconds = map[string]float64{"nodes": 14 * 3}
	requests := &report.Report{Functions: map[string]*report.Function{"f": {Good: 1000}}}
	requests.Host.CPUSeconds = map[string]float64{"nodes": 1, "instances": 2}
	c, err := o.Costs.Calibrate(images, requests)
	size := c.sizeOf(calibrationImage)
	if copyCPU := c.sending(size) + c.intake(size); err != nil || math.Abs(copyCPU-3) > 0.01 || c.GatewayCPU+c.InstanceCPU != 3*time.Millisecond {
		t.Errorf("got %.2f s a copy and %v a request, %v; want 3 s and 3 ms", copyCPU, c.GatewayCPU+c.InstanceCPU, err)
	}
}

func BenchmarkOnSale800(b *testing.B) {
	for b.Loop() {
		run(b, options(b, "onsale-800", policy.Default))
	}
}
