// Package trial lets a test script its own faults on a real cluster, under load
// and under the promise checker. Where a scenario strikes at set times, a trial
// waits for the state that it wants, so it also holds on a slow machine.
//
// The checker's verdict is part of every trial, whatever else the test asserts.
// A test binary that uses this package must call clustertest.Main.
package trial

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/power"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/runtime/wasm/wasmtest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// Config describes a trial.
type Config struct {
	local.Config
	Functions []Function
	// WrongClocks says that the times in nodes' events mean nothing, so
	// automatic scale-outs cannot be judged.
	WrongClocks bool
	// Fencing gives every node a fencing command, which kills for good. See PoweredOff.
	Fencing bool
	// Standby lets idle nodes copy images ahead of demand, as they do unless told otherwise.
	Standby bool
}

// A Function is a deployment of the checkout example.
type Function struct {
	Name      string
	Quota     int
	HeapMB    int           // default 16
	Service   time.Duration // default 20 ms
	Deadline  time.Duration // default 5 s, which a busy machine can meet
	RequestKB float64
	// Adjust may change the manifest before each deploy.
	Adjust func(*manifest.Function)
	// Module, if set, replaces the example's. Adjust must then set the sample.
	Module []byte
	// Unrecorded says that it also gets requests that the checker is not told of.
	Unrecorded bool
}

// A Trial is a running cluster and the record of all that was done to it. It
// runs the nodes that production does, with no hooks.
type Trial struct {
	*local.Cluster
	// Links is nil unless the links are modelled.
	Links *linkmodel.Model

	t        *testing.T
	config   Config
	scenario scenario.Scenario
	checker  *check.Checker
	watcher  *watcher
	verdict  func() check.Verdict

	versionOf  sync.Map // each snapshot's data version
	onlyClones sync.Map // the snapshots that are cloned and never expire

	mu         sync.Mutex // guards the rest
	versions   map[string]uint64
	loads      []*Load
	poweredOff map[string][]func() // for each call of the fencing command, what ends its fault
}

// turns bounds the clusters at once, so that a small machine is not swamped.
var turns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/6))

// Start brings the cluster up, and deploys nothing.
func Start(t *testing.T, config Config) *Trial {
	t.Helper()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
	if !config.Standby {
		config.Args = append([]string{"--reserve-mb=0"}, config.Args...)
	}
	var powerSwitch *power.Switch
	if config.Fencing {
		var err error
		if powerSwitch, err = power.Open(t.TempDir()); err != nil {
			t.Fatal(err)
		}
		config.Args = append(config.Args, "--fence-command="+powerSwitch.Program)
	}
	tr := &Trial{Cluster: clustertest.Start(t, config.Config), t: t, config: config, versions: map[string]uint64{}, poweredOff: map[string][]func(){}}
	tr.scenario = scenario.Scenario{Name: t.Name(), Seed: 1, Fleet: scenario.Fleet{Sites: config.Sites}}
	if path := tr.LinkModelPath(); path != "" {
		var err error
		tr.Links, err = linkmodel.Open(path)
		tr.must(err)
		t.Cleanup(func() { tr.Links.Close() })
	}

	watched := check.Config{LinkSlots: depot.DefaultSlots}
	for _, n := range tr.Nodes {
		watched.Nodes = append(watched.Nodes, check.Node{Name: n.Name, Site: n.Site, Dir: n.Dir(), Key: n.StorageKey(), PID: n.PID})
	}
	for i := range config.Functions {
		f := &config.Functions[i]
		f.HeapMB, f.Service, f.Deadline = cmp.Or(f.HeapMB, 16), cmp.Or(f.Service, 20*time.Millisecond), cmp.Or(f.Deadline, 5*time.Second)
		watched.Functions = append(watched.Functions, check.Function{Name: f.Name, Quota: f.Quota})
	}
	tr.checker = check.Start(watched)
	tr.watcher = startWatcher(tr)
	tr.verdict = sync.OnceValue(tr.judge)
	t.Cleanup(func() { tr.verdict() })
	if config.Fencing {
		var serving sync.WaitGroup
		serving.Go(func() { powerSwitch.Serve(t.Context(), tr.powerOff) })
		t.Cleanup(serving.Wait)
	}
	return tr
}

func (tr *Trial) must(err error) {
	tr.t.Helper()
	if err != nil {
		tr.t.Fatal(err)
	}
}

func (tr *Trial) function(name string) Function {
	return tr.config.Functions[slices.IndexFunc(tr.config.Functions, func(f Function) bool { return f.Name == name })]
}

const (
	incompressible  = 0.9
	lookups, writes = 20, 2
)

// TryDeploy publishes the function with new data, preferring the named nodes.
func (tr *Trial) TryDeploy(name string, via ...string) (*apiv1.Function, error) {
	return tr.deploy(name, nil, nil, via)
}

// TryDeployWatched is TryDeploy, and calls watch as the node tells of its steps.
func (tr *Trial) TryDeployWatched(name string, watch func(step string), via ...string) (*apiv1.Function, error) {
	return tr.deploy(name, nil, func(step string, _, _ int64) { watch(step) }, via)
}

// DeployShare is Deploy for a revision that gets part of the traffic.
func (tr *Trial) DeployShare(name string, percent int32, via ...string) *apiv1.Function {
	tr.t.Helper()
	published, err := tr.deploy(name, &percent, nil, via)
	tr.must(err)
	return published
}

func (tr *Trial) deploy(name string, percent *int32, progress func(step string, done, total int64), via []string) (*apiv1.Function, error) {
	f := tr.function(name)
	tr.mu.Lock()
	tr.versions[name]++
	version := tr.versions[name]
	tr.mu.Unlock()

	fn, module := wasmtest.Checkout(tr.t, f.HeapMB)
	fn.Name, fn.Quota, fn.Deadline = f.Name, f.Quota, f.Deadline
	fn.MaxBodyBytes = max(fn.MaxBodyBytes, int64(f.RequestKB+1)<<10)
	for key, value := range map[string]any{
		"INCOMPRESSIBLE": incompressible, "LOOKUPS": lookups, "WRITES": writes, "SERVICE_MS": f.Service.Milliseconds(),
		"DATA_SEED": tr.scenario.DataSeed(name), "DATA_VERSION": strconv.FormatUint(version, 10),
	} {
		fn.Env[key] = fmt.Sprint(value)
	}
	if f.Adjust != nil {
		f.Adjust(&fn)
	}
	if f.Module != nil {
		module = f.Module
	}
	began := time.Now()
	published, err := tr.Client(via...).DeployShare(tr.t.Context(), fn, module, percent, progress)
	tr.versionOf.Store(published.GetSnapshot(), version)
	if _, expires := fn.Expiry(); fn.Cloned() && !expires {
		tr.onlyClones.Store(published.GetSnapshot(), true)
	}
	tr.checker.Deploy(check.Deploy{Function: name, Version: version, Snapshot: published.GetSnapshot(), Began: began, Ended: time.Now()})
	return published, err
}

// Deploy is TryDeploy for a deploy that must succeed.
func (tr *Trial) Deploy(name string, via ...string) *apiv1.Function {
	tr.t.Helper()
	published, err := tr.TryDeploy(name, via...)
	tr.must(err)
	return published
}

// Hold is a request for a total that lasts until the next one. If it names
// nodes, the instances are dealt over them.
func Hold(function string, instances int, nodes ...string) *apiv1.ScaleRequest {
	return &apiv1.ScaleRequest{Function: function, Instances: int32(instances), Nodes: nodes, Hold: durationpb.New(time.Hour)}
}

// TryScale returns a request's result, which may be a failure. Any goroutine may call it.
func (tr *Trial) TryScale(request *apiv1.ScaleRequest, via ...string) *apiv1.ScaleOut {
	began := time.Now()
	result, err := tr.Client(via...).Scale(tr.t.Context(), request)
	if err != nil {
		result = &apiv1.ScaleOut{Outcome: apiv1.OutcomeFailed, Reason: err.Error()}
	}
	tr.checker.ScaleOut(check.ScaleOut{
		Function: request.Function, Wanted: int(request.Instances), Ready: int(result.Ready),
		Outcome: result.Outcome, Reason: result.Reason, Began: began, Ended: time.Now(),
	})
	return result
}

// Scale is TryScale for a request that must end as ready.
func (tr *Trial) Scale(request *apiv1.ScaleRequest, via ...string) {
	tr.t.Helper()
	if result := tr.TryScale(request, via...); result.Outcome != apiv1.OutcomeReady {
		tr.t.Fatalf("scaling %s to %d ended with %d: %s", request.Function, request.Instances, result.Ready, result.Reason)
	}
}

// Verdict ends the loads and the record, and fails the test if a promise was
// broken. A test need call it only to look further into the result.
func (tr *Trial) Verdict() check.Verdict { return tr.verdict() }

func (tr *Trial) judge() check.Verdict {
	for _, l := range tr.loads {
		l.Stop()
	}
	tr.watcher.finish()
	if tr.Links != nil {
		for node, links := range tr.Links.Counters().PeakLazyLinks {
			tr.checker.PeakLinks(node, links, "the link model")
		}
	}
	verdict := check.Judge(tr.checker.Finish())
	if !verdict.Kept() || len(verdict.Unchecked) > 0 {
		tr.t.Errorf("the checker's verdict:\n%v", verdict)
	}
	for _, n := range tr.Nodes {
		if !n.Running() && !tr.checker.Down(n.Name) {
			tr.t.Errorf("%s exited by itself", n.Name)
		}
	}
	for _, started := range tr.Events(event.InstanceStarted) {
		if _, cloned := tr.onlyClones.Load(started.Event.Snapshot); cloned && started.Event.Mode == event.ModeCold {
			tr.t.Errorf("instance %s of %s was a replica, and should have been a clone", started.Event.Instance, started.Event.Function)
		}
	}
	if tr.t.Failed() {
		tr.watcher.tell(tr.t)
	}
	return verdict
}
