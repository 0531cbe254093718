package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/fault"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/sys/poll"
)

// lookPatience is how long a fault waits for fresh word from the nodes before
// it chooses by their last.
const lookPatience = 30 * time.Millisecond

// faults is what is wrong with the fleet at present.
type faults struct {
	down      []string             // killed, paused or stopped nodes
	lingering []string             // those of down whose processes may still exist
	cutOff    []string             // once for each partition
	frozen    []string             // instances
	rates     map[string][]float64 // of slowed nodes and sites, once for each event
}

// strike chooses an event's victims and hits them.
func (r *run) strike(ctx context.Context, e scenario.Event, random *rand.Rand) {
	statuses := r.watcher.alive()
	switch e.Target {
	case scenario.BusiestParent, scenario.Leader, scenario.Planner, scenario.AnyInstance, scenario.MostRights:
		statuses = r.watcher.refresh(ctx, r.upNodes(), lookPatience, e.Target == scenario.BusiestParent)
	}
	victims, note := fault.Choose(r.fleet(statuses), e.Target, e.Count, random)
	var hit []string
	for _, v := range victims {
		mend, err := r.hit(e, v, statuses, random.Uint64())
		if err != nil {
			r.note("%s of %s at %v missed: %v", e.Do, v.Name, e.At, err)
			continue
		}
		hit = append(hit, v.Name)
		if e.For == 0 {
			continue
		}
		r.awaited(func() {
			if !r.until(ctx, e.At+e.For) {
				return
			}
			if err := mend(ctx); err != nil && ctx.Err() == nil {
				r.invalidate("%s of %s at %v could not be ended: %v", e.Do, v.Name, e.At, err)
			}
		})
	}
	r.logEvent(e, string(e.Target), hit, note)
}

// A mender ends a fault.
type mender func(context.Context) error

func (r *run) hit(e scenario.Event, v fault.Victim, statuses map[string]*apiv1.NodeStatusResponse, seed uint64) (mender, error) {
	switch {
	case v.Kind == fault.OneInstance:
		return r.hitInstance(e, v, statuses[v.Nodes[0]])
	case e.Do == scenario.Partition:
		return r.partition(e, v)
	case e.Do == scenario.SlowLink:
		return r.slowLink(e, v)
	}
	var menders []mender
	var missed error
	for i, name := range v.Nodes {
		mend, err := r.hitNode(e, r.cluster.Node(name), rand.New(rand.NewPCG(seed, uint64(i))))
		if err != nil {
			missed = errors.Join(missed, fmt.Errorf("%s: %w", name, err))
			continue
		}
		menders = append(menders, mend)
	}
	if len(menders) == 0 {
		return nil, missed
	}
	if missed != nil { // the others have been hit, and must be mended
		r.note("%s of %s at %v missed %v", e.Do, v.Name, e.At, missed)
	}
	return func(ctx context.Context) (err error) {
		for _, mend := range menders {
			err = errors.Join(err, mend(ctx))
		}
		return err
	}, nil
}

func (r *run) hitNode(e scenario.Event, n *local.Node, random *rand.Rand) (mender, error) {
	r.lives[n.Name].Lock()
	defer r.lives[n.Name].Unlock()
	switch e.Do {
	case scenario.Kill:
		return r.kill(e, n, random)
	case scenario.Pause:
		over := r.judge.struck(e, n.Name)
		if err := n.Pause(); err != nil {
			return nil, err
		}
		r.mark(&r.faults.down, n.Name)
		r.mark(&r.faults.lingering, n.Name)
		return func(context.Context) error {
			defer over()
			return r.revive(n, false)
		}, nil
	case scenario.Stop:
		return r.stop(e, n)
	case scenario.Starve:
		lift, err := r.rations[n.Name].Limit(e.Cores)
		return func(context.Context) error { return lift() }, err
	case scenario.StaleHeat:
		return raise(&r.switches[n.Name].StaleHeat), nil
	case scenario.FillSlots:
		return raise(&r.switches[n.Name].FillSlots), nil
	}
	return nil, fmt.Errorf("%s is no fault of a node", e.Do)
}

func raise(count *atomic.Int32) mender {
	count.Add(1)
	return func(context.Context) error {
		count.Add(-1)
		return nil
	}
}

// kill does not wait for the processes to go, so that other victims die as promptly.
func (r *run) kill(e scenario.Event, n *local.Node, random *rand.Rand) (mender, error) {
	if !n.Running() {
		return nil, errors.New("the node had already exited")
	}
	r.cpu.Read([]int{n.PID()})
	over := r.judge.struck(e, n.Name)
	if err := syscall.Kill(-n.PID(), syscall.SIGKILL); err != nil {
		return nil, err
	}
	r.mark(&r.faults.down, n.Name)
	r.watcher.died(n.Name)
	spoiled := make(chan struct{})
	r.awaited(func() {
		defer close(spoiled)
		err := n.Kill() // waits for it to be gone
		if err == nil {
			err = spoilDisk(n, e.Disk, random)
		}
		if err != nil {
			r.invalidate("%s could not be killed with its disk %s: %v", n.Name, e.Disk, err)
		}
	})
	return func(context.Context) error {
		<-spoiled
		r.lives[n.Name].Lock()
		defer r.lives[n.Name].Unlock()
		if err := n.Restart(); err != nil {
			return err
		}
		r.unmark(&r.faults.down, n.Name)
		over()
		return nil
	}, nil
}

// stop has a node drain and exit. That excuses no lost answer.
func (r *run) stop(e scenario.Event, n *local.Node) (mender, error) {
	r.cpu.Read([]int{n.PID()})
	if err := syscall.Kill(n.PID(), syscall.SIGTERM); err != nil {
		return nil, err
	}
	r.mark(&r.faults.down, n.Name)
	r.mark(&r.faults.lingering, n.Name)
	over := r.judge.struck(e, n.Name)
	return func(ctx context.Context) error {
		for n.Running() && poll.Sleep(ctx, 10*time.Millisecond) {
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.watcher.died(n.Name)
		defer over()
		return r.revive(n, true)
	}, nil
}

func (r *run) hitInstance(e scenario.Event, v fault.Victim, status *apiv1.NodeStatusResponse) (mender, error) {
	pid := int(status.Instances[slices.IndexFunc(status.Instances, func(i *apiv1.Instance) bool { return i.Id == v.Name })].Pid)
	// The handle keeps naming this process even if its number is used again.
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	if host.GroupOf(pid) != r.cluster.Node(status.Name).PID() {
		return nil, errors.New("the instance was already gone")
	}
	if e.Do == scenario.Kill {
		return func(context.Context) error { return nil }, process.Kill()
	}
	r.mark(&r.faults.frozen, v.Name)
	return func(context.Context) error {
		r.unmark(&r.faults.frozen, v.Name)
		process.Signal(syscall.SIGCONT) // its node may rightly have killed it
		return nil
	}, process.Signal(syscall.SIGSTOP)
}

func (r *run) partition(e scenario.Event, v fault.Victim) (mender, error) {
	nodes := v.Nodes
	if v.Kind == fault.WholeSite { // a node that is down now comes back on its site's side
		nodes = nil
		for _, n := range r.cluster.Nodes {
			if n.Site == v.Name {
				nodes = append(nodes, n.Name)
			}
		}
	}
	over := r.judge.struck(e, nodes...)
	id, err := r.links.Partition(nodes, e.OneWay)
	if err != nil {
		return nil, err
	}
	r.mark(&r.faults.cutOff, nodes...)
	return func(context.Context) error {
		r.links.Heal(id)
		over()
		r.unmark(&r.faults.cutOff, nodes...)
		return nil
	}, nil
}

// slowLink lets the slowest of overlapping events decide.
func (r *run) slowLink(e scenario.Event, v fault.Victim) (mender, error) {
	setRate := r.links.SetNodeRate
	if v.Kind == fault.WholeSite {
		setRate = r.links.SetSiteRate
	}
	change := func(edit func([]float64) []float64) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		rates := edit(r.faults.rates[v.Name])
		if r.faults.rates[v.Name] = rates; len(rates) == 0 {
			return setRate(v.Name, 0)
		}
		return setRate(v.Name, slices.Min(rates))
	}
	over := r.judge.struck(e, v.Nodes...)
	mend := func(context.Context) error {
		defer over()
		return change(func(rates []float64) []float64 { return without(rates, e.Mbit) })
	}
	return mend, change(func(rates []float64) []float64 { return append(rates, e.Mbit) })
}

func (r *run) mark(list *[]string, names ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, names...)
}

func (r *run) unmark(list *[]string, names ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		*list = without(*list, name)
	}
}

// without removes one occurrence of x, which must be in the list.
func without[T comparable](list []T, x T) []T {
	i := slices.Index(list, x)
	return slices.Delete(list, i, i+1)
}

// upNodes are the nodes that have answered since they last started, and that
// no fault has stopped.
func (r *run) upNodes() []*local.Node {
	alive := r.watcher.alive()
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *local.Node) bool {
		return alive[n.Name] == nil || slices.Contains(r.faults.down, n.Name)
	})
}

// fleet describes the cluster for the choice of victims.
func (r *run) fleet(statuses map[string]*apiv1.NodeStatusResponse) fault.Fleet {
	r.mu.Lock()
	defer r.mu.Unlock()
	current := map[string]Published{}
	for _, f := range r.deployer.Published() {
		current[f.Function] = f
	}
	var fleet fault.Fleet
	for site := range r.Scenario.Fleet.Sites {
		fleet.Sites = append(fleet.Sites, scenario.SiteName(site))
	}
	for _, n := range r.cluster.Nodes {
		status := statuses[n.Name]
		node := fault.Node{
			Name: n.Name, Site: n.Site,
			Down: status == nil || slices.Contains(r.faults.down, n.Name), CutOff: slices.Contains(r.faults.cutOff, n.Name),
			Votes: n.Voter, LeadsEtcd: status.GetLeadsEtcd(), Planner: status.GetPlanner(), Children: int(status.GetDepot().GetChildren()),
		}
		for _, f := range status.GetFunctions() {
			node.Rights += int(f.Rights)
		}
		for _, traffic := range status.GetDepot().GetTraffic() {
			node.BytesSent += traffic.SentBytes
		}
		for _, image := range status.GetImages() {
			node.Copies = append(node.Copies, fault.Copy{Snapshot: image.Snapshot, Whole: image.Whole, Chunks: image.ChunkBitmap, Total: int(image.Chunks)})
		}
		for _, f := range current {
			if slices.Contains(status.GetStored(), f.Snapshot) {
				node.Publisher = true
				node.Copies = append(node.Copies, fault.Copy{Snapshot: f.Snapshot, Whole: true, Total: int(f.Chunks)})
			}
		}
		for _, instance := range status.GetInstances() {
			// A busy node's word may be old, and a fault must not be spent on an instance that has gone since.
			if instance.Pid > 0 && host.GroupOf(int(instance.Pid)) == n.PID() && !slices.Contains(r.faults.frozen, instance.Id) {
				node.Instances = append(node.Instances, instance.Id)
			}
		}
		fleet.Nodes = append(fleet.Nodes, node)
	}
	return fleet
}
