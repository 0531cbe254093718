package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/api/client"
	"github.com/forktree/forktree/internal/lab/backoffice"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/load"
	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/peer/linkmodel"
	"github.com/forktree/forktree/internal/sys/poll"
)

const (
	stagingPatience = 5 * time.Minute
	// Rights count as settled once none has moved for rightsQuiet.
	rightsQuiet, rightsPatience = time.Second, 40 * time.Second
	// A virtual machine may take a minute to give sixteen nodes their reserves.
	reservePatience = 2 * time.Minute
)

// setUp brings the fleet to the state in which the scenario begins.
func (r *run) setUp(ctx context.Context) (err error) {
	if err := r.prepareOut(); err != nil {
		return err
	}
	var remove func()
	if r.scratch, remove, err = makeScratch(); err != nil {
		return err
	}
	r.undo = append(r.undo, remove)
	r.office = backoffice.New(r.Scenario, r.Extras, "127.0.0.1:0")
	if err := r.office.Open(ctx); err != nil {
		return err
	}
	r.undo = append(r.undo, r.office.Close)

	r.console.step("starting %d nodes in %d sites, and building the checkout", r.Scenario.Fleet.NodeCount(), len(r.Scenario.Fleet.Sites))
	both, bothCtx := errgroup.WithContext(ctx)
	both.Go(func() error { return r.build(bothCtx) })
	both.Go(func() error { return r.startCluster(bothCtx) })
	if err := both.Wait(); err != nil {
		return err
	}
	if r.spoil != nil {
		r.spoil(r)
	}
	r.judge = startJudge(r.Scenario, r.cluster.Nodes)
	r.undo = append(r.undo, func() { r.judge.finish() })
	r.watcher = newWatcher(r.cluster.Nodes, r.judge)
	r.undo = append(r.undo, r.keepEvents)
	r.background(ctx, r.watcher.run)
	for _, step := range []func(context.Context) error{
		r.shareDatabase, r.backUpDisks, r.weighBareNodes, r.deployAll, r.slowNodes, r.awaitStaging, r.startInstances, r.schedule, r.awaitRest,
	} {
		if err := step(ctx); err != nil {
			return fmt.Errorf("%w (the nodes' logs are in %s)", err, filepath.Join(r.Out, logsDir))
		}
	}
	return nil
}

func (r *run) build(ctx context.Context) (err error) {
	dir := filepath.Join(r.Checkout, example)
	if r.examples, err = BuildExamples(ctx, r.Scenario, dir, r.office.BuildTags()...); err != nil {
		return err
	}
	if r.Policy.Knative {
		r.decider, err = policy.BuildDecider(ctx, r.Checkout, r.scratch)
	}
	return err
}

func (r *run) startCluster(ctx context.Context) (err error) {
	fleet := r.Scenario.Fleet
	r.switches, r.lives = map[string]*labnode.Switches{}, map[string]*lifecycle{}
	siteIndex := map[string]int{}
	for _, n := range fleet.Nodes() {
		switches, unmap, err := labnode.OpenSwitches(r.switchesPath(n.Name))
		if err != nil {
			return err
		}
		r.undo = append(r.undo, func() { unmap() })
		r.switches[n.Name], r.lives[n.Name], siteIndex[n.Site] = switches, &lifecycle{}, n.SiteIndex
	}
	if err := r.makeRations(); err != nil {
		return err
	}
	rtt := r.Scenario.SiteRTTs()
	config := local.Config{
		OwnSessions: true,
		Home:        filepath.Join(r.scratch, "home"), Sites: fleet.Sites, Binary: r.Binary, Customize: r.customize,
		Links: &linkmodel.Spec{
			SiteMbit: fleet.SiteLinkMbit, NodeMbit: fleet.NodeLinkMbit, NodeRTT: fleet.NodeRTT,
			SiteRTT: func(a, b string) time.Duration { return rtt[siteIndex[a]][siteIndex[b]] },
		},
		Args: r.Policy.NodeFlags(fleet, r.Standby),
	}
	fencing, err := r.fenceFlags()
	if err != nil {
		return err
	}
	config.Args = append(config.Args, fencing...)
	if r.Scenario.HasPurchases() {
		config.Args = append(config.Args, load.VisitorFlags()...)
	}
	if r.Scenario.HasBrowsers() {
		flags, err := load.BrowserFlags(r.scratch, "127.0.0.0/8")
		if err != nil {
			return err
		}
		config.Args = append(config.Args, flags...)
	}
	if r.cluster, err = local.Up(ctx, config); err != nil {
		return err
	}
	r.undo = append(r.undo, func() {
		r.keepLogs()
		if err := r.cluster.Down(); err != nil {
			r.console.say("cleaning up: %v", err)
		}
	})
	if r.links, err = linkmodel.Open(r.cluster.LinkModelPath()); err != nil {
		return err
	}
	r.undo = append(r.undo, func() { r.links.Close() })
	return nil
}

// makeRations gives every node one, since any may turn out to be the victim.
func (r *run) makeRations() error {
	if !r.Scenario.Starves() {
		return nil
	}
	r.rations = map[string]*host.Ration{}
	for _, n := range r.Scenario.Fleet.Nodes() {
		ration, err := host.NewRation()
		if err != nil {
			return err
		}
		r.rations[n.Name] = ration
		r.undo = append(r.undo, func() {
			if err := ration.Remove(); err != nil {
				r.console.say("cleaning up: %v", err)
			}
		})
	}
	return nil
}

// customize makes a node a lab node. It is told nothing of traffic, events or seed.
func (r *run) customize(spec *local.NodeSpec) {
	settings := labnode.Settings{Policy: r.Policy.Name, Switches: r.switchesPath(spec.Name), Bug: r.Bug}
	settings.DiskMBPerS = r.Scenario.Fleet.DiskMBPerS
	settings.HoldWarmUps = r.Scenario.WarmsAhead()
	if ration := r.rations[spec.Name]; ration != nil {
		settings.Ration = ration.Folder
	}
	if r.Policy.Cold {
		settings.ColdStart = map[string]time.Duration{}
		for _, f := range r.Scenario.Functions {
			settings.ColdStart[f.Name] = f.ColdStart
		}
	}
	if r.Profile != (scenario.Window{}) {
		settings.Profile = filepath.Join(r.Out, profilesDir, spec.Name+".prof")
	}
	spec.Subcommand = []string{"lab", "node"}
	spec.Args = append(spec.Args, settings.Flag())
}

func (r *run) switchesPath(node string) string { return filepath.Join(r.scratch, node+".switches") }

func (r *run) shareDatabase(ctx context.Context) (err error) {
	if r.office.Database != nil {
		_, err = r.cluster.Client().SetSecret(ctx, backoffice.Secret, []byte(r.office.Database.Address))
	}
	return err
}

// backUpDisks copies every node's data, since any may turn out to be the victim.
func (r *run) backUpDisks(context.Context) error {
	if !slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool { return e.Disk == scenario.DiskOld }) {
		return nil
	}
	for _, n := range r.cluster.Nodes {
		if err := backUpDisk(n); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) deployAll(ctx context.Context) (err error) {
	r.deployer = &Deployer{
		Scenario: r.Scenario, Policy: r.Policy, Examples: r.examples, Office: r.office, Checker: r.judge.Checker,
		Client: func(node int) *client.Client { return r.cluster.Client(r.cluster.Nodes[node].Name) },
		AtOnce: max(5, host.ThisMachine().Cores/2),
	}
	r.undo = append(r.undo, r.deployer.Close)
	for _, f := range r.Scenario.Functions {
		r.console.step("deploying %s, with a heap of %d MB", f.Name, f.HeapMB)
	}
	r.publishers, err = r.deployer.SetUp(ctx)
	return err
}

// slowNodes enters each slow link as a slow_link event that never ends would.
func (r *run) slowNodes(context.Context) error {
	mbit := r.Scenario.Fleet.Slow.LinkMbit
	r.seen.Network.SlowNodes, r.faults.rates = r.Scenario.DrawSlowNodes(r.publishers), map[string][]float64{}
	for _, node := range r.seen.Network.SlowNodes {
		r.faults.rates[node] = []float64{mbit}
		if err := r.links.SetNodeRate(node, mbit); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) weighBareNodes(context.Context) error {
	r.bare = map[string]int64{}
	for _, n := range r.cluster.Nodes {
		r.bare[n.Name], _ = host.HeldBytes(n.PID()) // a failure recurs at the window's start, and is noted then
	}
	return nil
}

func (r *run) awaitStaging(ctx context.Context) error {
	if !r.Policy.Staged {
		return nil
	}
	r.console.step("copying the images to every node")
	want := len(r.cluster.Nodes) * len(r.Scenario.Functions)
	for began := time.Now(); poll.Sleep(ctx, watchPeriod); {
		have := 0
		for _, f := range r.Scenario.Functions {
			have += len(wholeImages(r.watcher.alive(), f.Name))
		}
		if have >= want {
			return nil
		}
		if time.Since(began) > stagingPatience {
			return fmt.Errorf("only %d of %d images were staged after %v", have, want, stagingPatience)
		}
	}
	return ctx.Err()
}

// startInstances pins the starting instances with holds, which handOver releases.
func (r *run) startInstances(ctx context.Context) error {
	for i, nodes := range r.Policy.Start(r.Scenario, r.publishers) {
		if len(nodes) == 0 {
			continue
		}
		name := r.Scenario.Functions[i].Name
		r.console.step("starting %d instances of %s", len(nodes), name)
		result, err := r.cluster.Client().Scale(ctx, &apiv1.ScaleRequest{
			Function: name, Instances: int32(len(nodes)), Nodes: nodes, Hold: durationpb.New(24 * time.Hour),
		})
		if err != nil {
			return fmt.Errorf("start the instances of %s: %w", name, err)
		}
		if result.Outcome != apiv1.OutcomeReady {
			return fmt.Errorf("only %d of the %d starting instances of %s became ready: %s", result.Ready, len(nodes), name, result.Reason)
		}
	}
	return nil
}

// awaitRest lets the fleet come to rest, as one that has run for long would
// be: quota rights have stopped moving, no image is on its way, and the nodes
// have touched their reserves of memory.
func (r *run) awaitRest(ctx context.Context) error {
	r.console.step("letting quota rights settle and nodes touch their spare memory, which can take a minute")
	quiet, patience := rightsQuiet, rightsPatience
	if r.Standby == policy.StandbyOn {
		quiet, patience = policy.StandbyQuiet, policy.StandbyPatience
	}
	var before map[string]*apiv1.NodeStatusResponse
	began, changed, last := time.Now(), time.Now(), ""
	for poll.Sleep(ctx, watchPeriod) && time.Since(changed) < quiet {
		statuses := r.watcher.alive()
		for node, status := range statuses {
			if status.ReserveMissingBytes > 0 {
				patience = max(patience, reservePatience)
			}
			if unrest := cmp.Or(Unfinished(status), Change(before[node], status)); unrest != "" {
				changed, last = time.Now(), unrest
			}
		}
		if before = statuses; time.Since(began) > patience {
			r.note("rights or images were still moving after %v with no load: %s", patience, last)
			break
		}
	}
	return ctx.Err()
}

// prepareOut clears away an earlier run's results, so that none is taken for this one's.
func (r *run) prepareOut() (err error) {
	if r.Out, err = filepath.Abs(r.Out); err != nil {
		return err
	}
	for _, pattern := range []string{"report.json", "report.html", "time.md", eventsFile, logsDir + "/s*-n*.log", profilesDir + "/s*-n*.prof"} {
		stale, _ := filepath.Glob(filepath.Join(r.Out, pattern))
		for _, path := range stale {
			os.Remove(path)
		}
	}
	if r.Profile != (scenario.Window{}) {
		if err := os.MkdirAll(filepath.Join(r.Out, profilesDir), 0o755); err != nil {
			return err
		}
	}
	return os.MkdirAll(filepath.Join(r.Out, logsDir), 0o755)
}
