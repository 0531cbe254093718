package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/agent"
	"github.com/forktree/forktree/internal/plan/heat"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// A plannedFleet is a perfectFleet that real planners size. Every node has the image, and rights do not move.
type plannedFleet struct {
	perfectFleet
	layout
	clients sync.WaitGroup
	machine *machine // nil unless the layout has cores

	mu                      sync.Mutex
	asked, refused, started int
}

// A layout describes a plannedFleet.
type layout struct {
	cores           float64       // if set, all nodes share so many
	computes        time.Duration // each request then needs one for so long, beside its wait
	workers         int           // if set, each instance then runs only so many requests at once
	rights          []int         // of each node
	siteEach        bool          // or else all are in one site
	pairs           bool          // every two nodes share a site
	lanes, min      int
	deadline, start time.Duration
	database        func() chan struct{} // if set, gives the workers that all instances share
	cold            bool
	lifetime        time.Duration // if set, each instance uses up its memory in this time
}

// A sleeper is a runtime whose instances take a while to start, and hold a request for as long as its path says.
type sleeper struct {
	runtime.Runtime
	fleet *plannedFleet
}

func (s sleeper) Start(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	return s.Clone(ctx, spec)
}

func (s sleeper) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	s.fleet.add(&s.fleet.started)
	if m := s.fleet.machine; m != nil {
		return m.start(ctx, spec, s.fleet.layout)
	}
	select {
	case <-time.After(s.fleet.start):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	in, err := puppet{}.Clone(ctx, spec)
	if lifetime := s.fleet.lifetime; lifetime > 0 {
		leaky := leakingInstance{sleepingInstance{in}, time.Now(), lifetime, make(chan struct{})}
		time.AfterFunc(lifetime, func() { close(leaky.retiring) })
		return leaky, err
	}
	return sleepingInstance{in}, err
}

type leakingInstance struct {
	sleepingInstance
	born     time.Time
	lifetime time.Duration
	retiring chan struct{}
}

func (in leakingInstance) Grown() float64            { return float64(time.Since(in.born)) / float64(in.lifetime) }
func (in leakingInstance) Retiring() <-chan struct{} { return in.retiring }

type sleepingInstance struct{ runtime.Instance }

func (sleepingInstance) Invoke(_ context.Context, dst, encoded []byte) ([]byte, error) {
	request, _ := abi.ParseRequest(encoded)
	cost, _ := time.ParseDuration(request.URI[1:])
	time.Sleep(max(cost, time.Millisecond))
	return abi.AppendResponse(dst, http.StatusOK, nil, nil), nil
}

func (p *plannedFleet) add(counter *int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*counter++
}

// take returns the counts since the last call, once every request has ended.
func (p *plannedFleet) take() (asked, refused, started int) {
	p.clients.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	asked, refused, started = p.asked, p.refused, p.started
	p.asked, p.refused, p.started = 0, 0, 0
	return asked, refused, started
}

func newPlannedFleet(t *testing.T, img *image.Image, l layout) *plannedFleet {
	const room = 16
	p := &plannedFleet{perfectFleet: perfectFleet{gateways: map[string]*Gateway{}}, layout: l}
	if l.cores > 0 {
		p.machine = &machine{cores: l.cores, clocks: map[int]time.Duration{}}
	}
	spec := manifest.NewCloned("f")
	spec.Concurrency, spec.Deadline = l.lanes, cmp.Or(l.deadline, time.Second)
	fn := &plan.Function{Name: "f", Snapshot: "v1", Min: l.min, Idle: spec.Idle, Deadline: spec.Deadline}
	siteOf := map[string]string{}
	for rank, rights := range l.rights {
		name := fmt.Sprint("n", rank)
		siteOf[name], fn.Quota, fn.Minted = "site", fn.Quota+rights, fn.Minted+rights
		if l.siteEach {
			siteOf[name] = name
		}
		if l.pairs {
			siteOf[name] = fmt.Sprint("n", rank-rank%2)
		}
	}
	fleet, agents := plan.NewFleet(siteOf), map[string]*agent.Agent{}
	for rank, rights := range l.rights {
		name := fmt.Sprint("n", rank)
		pool := dispatch.New(&dispatch.Node{
			Runtime: sleeper{fleet: p}, Room: dispatch.NewRoom(room), Automatic: true, Changed: func(string) {}, Log: func(event.Event) {},
			Acquire: func(snapshot.ID) (*image.Image, func(), bool) { return img, func() {}, true },
		}, "f")
		t.Cleanup(pool.Close)
		source := &dispatch.Source{Function: spec, Whole: true, Concurrency: 1, CostlyForks: true, Cold: l.cold, StartTime: l.start}
		pool.SetSource(snapshot.ID{}, source)
		pool.SetRights([]quota.Parcel{{Count: rights}})
		p.gateways[name] = New(name, p, func(string) {}, Options{})
		p.functions = append(p.functions, p.gateways[name].Add(spec, pool, fleet.Rank(name)))
		agents[name] = agent.New(name, fleet, plan.Default{}, rand.New(rand.NewPCG(1, uint64(rank))))
		agents[name].SetFunctions([]*plan.Function{fn})
	}
	if p.machine != nil {
		go p.machine.run(t.Context(), p.functions)
	}
	go func() {
		for began := time.Now(); t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			for _, f := range p.functions {
				f.planOnce(time.Since(began), agents, room, p.machine)
			}
		}
	}()
	t.Cleanup(func() { time.Sleep(time.Second) }) // for the planning, and the pools' timers, to end
	time.Sleep(3*time.Second + l.start)
	p.take()
	return p
}

// planOnce does what a node's loop would.
func (f *Function) planOnce(now time.Duration, agents map[string]*agent.Agent, room int, m *machine) {
	a := agents[f.gateway.node]
	if a.Stir(now); now >= a.Due() {
		a.Tick(now, func() plan.Observation {
			local := f.pool.Status().Local
			local.Function, local.Snapshot, local.Copy = "f", "v1", plan.Whole
			local.Entered, local.FromOtherSites = f.Counters().Entered, f.Counters().FromOtherSites
			idle := &heat.Report{Room: room, FreeRoom: room - local.Live, Cores: 4, IdleCPU: 1}
			if m != nil {
				idle.Cores, idle.IdleCPU, idle.Neighbours = m.cores, m.idleShare(), len(agents)-1
			}
			return plan.Observation{Functions: []plan.Local{local}, Heat: idle}
		})
	}
	actions := a.Take()
	for _, envelope := range actions.Send {
		agents[envelope.To].Receive(now, f.gateway.node, envelope.Message)
	}
	for _, order := range actions.Orders {
		f.pool.SetKeep(a.Keep(now, "f"))
		f.pool.SetFleet(order.Outlook)
		f.pool.SetAllowance(order.Allowance)
		f.pool.SetTarget(order.Instances)
		f.SetRoutes(order.Routes)
	}
}

// send makes one request in the background. Each number is a client.
func (p *plannedFleet) send(node, client int, cost time.Duration) {
	f := p.functions[node%len(p.functions)]
	from := http.Header{abi.ClientAddrHeader: {fmt.Sprintf("10.0.%d.%d:1", client/250, client%250)}}
	p.clients.Go(func() {
		p.add(&p.asked)
		f.count(&f.entered)
		request := abi.AppendRequest(nil, "GET", fmt.Sprint("/", cost), "shop", from, nil)
		if _, trouble := f.serve(context.Background(), nil, request, route.Client, time.Now().Add(f.spec.Load().Deadline)); trouble != nil {
			p.add(&p.refused)
		}
	})
}

// stream sends requests at random times, from so many clients, to the first few nodes.
func (p *plannedFleet) stream(perSecond float64, lasts, cost time.Duration, clients, nodes int) {
	random := rand.New(rand.NewPCG(uint64(cost), uint64(time.Now().UnixNano())))
	for end := time.Now().Add(lasts); time.Now().Before(end); {
		p.send(random.IntN(nodes), 1000+random.IntN(clients), cost)
		time.Sleep(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
	}
}

func (p *plannedFleet) wantNoneRefused(t *testing.T, when string) (started int) {
	t.Helper()
	asked, refused, started := p.take()
	t.Logf("%s: %d asked, %d refused, %d started", when, asked, refused, started)
	if refused > 0 {
		t.Errorf("%s, %d of %d were refused", when, refused, asked)
	}
	return started
}

const ms = time.Millisecond

func onEach(t *testing.T, layouts map[string]layout, test func(*testing.T, *plannedFleet)) {
	img := smallImage(t)
	for name, l := range layouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, newPlannedFleet(t, img, l)) })
		})
	}
}

// In all of these a start fits within the deadline.
var roomyLayouts = map[string]layout{
	"quick clones":             {rights: []int{8, 8}, start: 10 * ms},
	"servers' clones":          {rights: []int{8, 8}, start: 150 * ms},
	"replicas":                 {rights: []int{8, 8}, start: 400 * ms, cold: true, min: 1},
	"slow replicas":            {rights: []int{8, 8}, start: 3 * time.Second, deadline: 10 * time.Second, cold: true, min: 1},
	"few rights on each node":  {rights: []int{4, 4, 4, 4}, start: 150 * ms},
	"few rights, and replicas": {rights: []int{4, 4, 4, 4}, start: 300 * ms, cold: true, min: 1},
	"no right where they come": {rights: []int{0, 8, 8}, start: 150 * ms},
	"another site's rights":    {rights: []int{0, 16}, siteEach: true, start: 150 * ms},
	"two lanes":                {rights: []int{4, 4}, lanes: 2, start: 300 * ms, cold: true, min: 1},
}

func TestSlowRequestsAfterQuickOnesGetInstances(t *testing.T) {
	for name, clients := range map[string]int{"seven clients": 7, "one client": 1} {
		t.Run(name, func(t *testing.T) {
			onEach(t, roomyLayouts, func(t *testing.T, p *plannedFleet) {
				for round := range 3 {
					p.stream(10, 5*time.Second, 2*ms, 1, 1)
					for buyer := range 7 {
						p.send(0, buyer%clients, 5*time.Second)
					}
					p.wantNoneRefused(t, fmt.Sprint("in round ", round))
				}
			})
		})
	}
}

func TestSteadyMixOfSlowAndQuickRequestsIsServed(t *testing.T) {
	onEach(t, roomyLayouts, func(t *testing.T, p *plannedFleet) {
		p.stream(10, 5*time.Second, 2*ms, 50, 2)
		p.clients.Go(func() { p.stream(1, 30*time.Second, 4*time.Second, 50, 2) })
		p.stream(40, 30*time.Second, 2*ms, 50, 2)
		p.wantNoneRefused(t, "with a quarter of the quota busy")
	})
}

func TestBurstOfRequestsThatAreKnownToBeSlowIsServed(t *testing.T) {
	onEach(t, roomyLayouts, func(t *testing.T, p *plannedFleet) {
		for range 6 {
			p.send(0, 0, 2*time.Second)
			time.Sleep(4 * time.Second)
		}
		time.Sleep(15 * time.Second)
		for buyer := range 10 {
			p.send(0, buyer, 2*time.Second)
		}
		p.wantNoneRefused(t, "in a burst of ten")
	})
}

func TestLongPollsFillTheirLanes(t *testing.T) {
	const deadline = 10 * time.Second
	onEach(t, map[string]layout{
		"clones":   {rights: []int{1, 1, 1, 0}, lanes: 1024, deadline: deadline, start: 300 * ms},
		"replicas": {rights: []int{1, 1, 1, 0}, lanes: 1024, deadline: deadline, start: 2 * time.Second, cold: true, min: 1},
		"sites":    {rights: []int{0, 3}, siteEach: true, lanes: 1024, deadline: deadline, start: 300 * ms},
		"hurried":  {rights: []int{0, 1, 1, 1}, lanes: 1024, start: 300 * ms, cold: true, min: 1},
	}, func(t *testing.T, p *plannedFleet) {
		p.stream(100, 15*time.Second, 5*time.Second, 1, 4)
		p.wantNoneRefused(t, "with a sixth of the lanes in use")
		p.stream(120, 30*time.Second, 20*time.Second, 500, 4)
		p.wantNoneRefused(t, "with three quarters in use")
	})
}

func TestOneShortQueueStartsFewReplicas(t *testing.T) {
	onEach(t, map[string]layout{
		"1s":  {rights: []int{8, 8}, start: time.Second, cold: true, min: 1},
		"4s":  {rights: []int{8, 8}, start: 4 * time.Second, cold: true, min: 1},
		"40s": {rights: []int{8, 8}, start: 40 * time.Second, cold: true, min: 1},
	}, func(t *testing.T, p *plannedFleet) {
		p.stream(10, 20*time.Second, 20*ms, 50, 2)
		for buyer := range 20 {
			p.send(0, buyer, 20*ms)
		}
		p.stream(10, 20*time.Second, 20*ms, 50, 2)
		if started := p.wantNoneRefused(t, "with a queue of 400 ms"); started > 3 {
			t.Errorf("%d instances were started", started)
		}
	})
}

func TestRequestWaitsForTheFirstReplicaIfThatFits(t *testing.T) {
	onEach(t, map[string]layout{
		"600ms of 1s":   {rights: []int{4, 4}, start: 600 * ms, cold: true},
		"no right here": {rights: []int{0, 4}, start: 600 * ms, cold: true},
		"another site":  {rights: []int{0, 4}, siteEach: true, start: 600 * ms, deadline: 2 * time.Second, cold: true},
		"40s of 60s":    {rights: []int{4, 4}, start: 40 * time.Second, deadline: time.Minute, cold: true},
	}, func(t *testing.T, p *plannedFleet) {
		p.send(0, 0, 2*ms)
		if started := p.wantNoneRefused(t, "with no instance"); started != 1 {
			t.Errorf("%d instances were started for one request", started)
		}
	})
}

func TestRetryAfterIsWhenTheFirstReplicaWillBeReady(t *testing.T) {
	onEach(t, map[string]layout{
		"6s":            {rights: []int{4, 4, 4}, start: 6 * time.Second, cold: true},
		"no right here": {rights: []int{0, 4, 4}, start: 6 * time.Second, cold: true},
		"45s":           {rights: []int{4, 4, 4}, start: 45 * time.Second, cold: true},
	}, func(t *testing.T, p *plannedFleet) {
		began := time.Now()
		for node := range 3 {
			p.send(node, node, 2*ms)
		}
		if _, refused, started := p.take(); refused != 3 || started != 1 {
			t.Errorf("%d of 3 were refused, and %d instances started", refused, started)
		}
		time.Sleep(time.Duration(p.functions[0].retryAfter()) * time.Second)
		if late := time.Since(began) - p.start; late < 0 || late > 1200*ms {
			t.Errorf("the client was told to come back %v after the instance was ready", late)
		}
		p.send(0, 0, 2*ms)
		if started := p.wantNoneRefused(t, "at that time"); started > 0 {
			t.Errorf("%d more were started", started)
		}
	})
}

func TestReplicasKeepAheadOfAGentleRamp(t *testing.T) {
	onEach(t, map[string]layout{
		"4s":  {rights: []int{16, 16}, start: 4 * time.Second, cold: true, min: 3},
		"15s": {rights: []int{16, 16}, start: 15 * time.Second, cold: true, min: 3},
	}, func(t *testing.T, p *plannedFleet) {
		p.stream(50, p.start, 40*ms, 500, 2)
		for step := range 40 {
			p.stream(50+6*float64(step), p.start/10, 40*ms, 500, 2)
		}
		if started := p.wantNoneRefused(t, "from 2 busy instances to 11, over four start times"); started > 24 {
			t.Errorf("%d instances were started", started)
		}
	})
}

func TestSlowRequestsGetReplicasThatCannotStartWithinTheDeadline(t *testing.T) {
	onEach(t, map[string]layout{
		"3s": {rights: []int{16, 16}, start: 3 * time.Second, cold: true, min: 1},
	}, func(t *testing.T, p *plannedFleet) {
		p.clients.Go(func() { p.stream(20, 15*time.Second, 2*ms, 50, 2) })
		time.Sleep(3 * time.Second)
		p.stream(2, 12*time.Second, 5*time.Second, 5, 2)
		p.mu.Lock()
		p.asked, p.refused = 0, 0
		p.mu.Unlock()
		p.clients.Go(func() { p.stream(20, 20*time.Second, 2*ms, 50, 2) })
		p.stream(2, 20*time.Second, 5*time.Second, 5, 2)
		p.wantNoneRefused(t, "four start times later")
	})
}

func TestSuccessorIsReadyBeforeAReplicaHasUsedUpItsMemory(t *testing.T) {
	onEach(t, map[string]layout{
		"3s":       {rights: []int{8, 8}, start: 3 * time.Second, cold: true, min: 1, lifetime: 20 * time.Second},
		"one node": {rights: []int{2}, start: 3 * time.Second, cold: true, min: 1, lifetime: 20 * time.Second},
		"20s":      {rights: []int{1, 1}, start: 20 * time.Second, cold: true, min: 1, lifetime: 80 * time.Second},
	}, func(t *testing.T, p *plannedFleet) {
		p.stream(10, p.lifetime*5/2, 2*ms, 50, 2)
		if started := p.wantNoneRefused(t, "over two lifetimes and a half"); started > 7 {
			t.Errorf("%d instances were started", started)
		}
	})
}
