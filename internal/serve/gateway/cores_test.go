package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/plan/pool"
	"github.com/forktree/forktree/internal/plan/route"
	"github.com/forktree/forktree/internal/runtime"
)

// A machine shares its cores equally between the processes that compute, each of which has one thread.
type machine struct {
	cores float64
	pids  atomic.Int64

	mu     sync.Mutex
	jobs   []*job
	clocks map[int]time.Duration // by process
	busy   float64               // the share of the last spell
}

type job struct {
	pid  int
	left time.Duration
	done chan struct{}
}

func (m *machine) compute(pid int, work time.Duration) <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	j := &job{pid, work, make(chan struct{})}
	m.jobs = append(m.jobs, j)
	return j.done
}

func (m *machine) run(ctx context.Context, functions []*Function) {
	for ctx.Err() == nil {
		var used time.Duration
		for range pool.MeasureEvery / ms {
			time.Sleep(ms)
			used += m.step()
		}
		m.mu.Lock()
		m.busy = float64(used) / float64(pool.MeasureEvery) / m.cores
		m.mu.Unlock()
		for _, f := range functions {
			f.pool.Measure(m.clock)
		}
	}
}

// step lets a millisecond pass.
func (m *machine) step() (used time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	had := map[int]time.Duration{}
	for _, j := range m.jobs {
		had[j.pid] = 0
	}
	turn := time.Duration(float64(ms) * min(1, m.cores/float64(len(had))))
	m.jobs = slices.DeleteFunc(m.jobs, func(j *job) bool {
		gets := min(j.left, turn-had[j.pid])
		j.left, used = j.left-gets, used+gets
		had[j.pid] += gets
		m.clocks[j.pid] += gets
		if j.left == 0 {
			close(j.done)
		}
		return j.left == 0
	})
	return used
}

func (m *machine) clock(pid int) func() time.Duration {
	return func() time.Duration {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.clocks[pid]
	}
}

func (m *machine) idleShare() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return 1 - m.busy
}

func (m *machine) start(ctx context.Context, spec runtime.CloneSpec, l layout) (runtime.Instance, error) {
	pid := int(m.pids.Add(1))
	select {
	case <-m.compute(pid, l.start):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	in, err := puppet{}.Clone(ctx, spec)
	workers := make(chan struct{}, cmp.Or(l.workers, l.lanes, 1))
	if l.database != nil {
		workers = l.database()
	}
	return computingInstance{sleepingInstance{in}, m, pid, l.computes, workers}, err
}

type computingInstance struct {
	sleepingInstance
	machine *machine
	pid     int
	work    time.Duration
	workers chan struct{}
}

func (in computingInstance) PID() int { return in.pid }

func (in computingInstance) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	in.workers <- struct{}{}
	defer func() { <-in.workers }()
	<-in.machine.compute(in.pid, in.work)
	// Otherwise the next job would begin at the instant of a step, and get the millisecond before it by chance.
	time.Sleep(time.Microsecond)
	return in.sleepingInstance.Invoke(ctx, dst, request)
}

// offer sends evenly spaced requests to all nodes, and returns how many a second were answered in time.
func (p *plannedFleet) offer(perSecond float64, lasts, wait time.Duration) float64 {
	var good atomic.Int64
	request := abi.AppendRequest(nil, "GET", "/"+wait.String(), "shop", http.Header{}, nil)
	for i := range int(perSecond * lasts.Seconds()) {
		f := p.functions[i%len(p.functions)]
		p.clients.Go(func() {
			f.count(&f.entered)
			due := time.Now().Add(p.deadline)
			if _, trouble := f.serve(context.Background(), nil, request, route.Client, due); trouble == nil && time.Now().Before(due) {
				good.Add(1)
			}
		})
		time.Sleep(time.Duration(float64(time.Second) / perSecond))
	}
	return float64(good.Load()) / lasts.Seconds()
}

func onThreeCores(l layout) layout {
	l.rights, l.cores, l.deadline, l.min = []int{8, 8, 8, 8}, 3, cmp.Or(l.deadline, 250*ms), 1
	return l
}

func TestTwiceTheLoadThatTheCoresCanServeCostsFewAnswers(t *testing.T) {
	onEach(t, map[string]layout{
		"quick clones":       onThreeCores(layout{computes: 10 * ms, start: 10 * ms}),
		"clones of 8 lanes":  onThreeCores(layout{computes: 10 * ms, start: 150 * ms, lanes: 8}),
		"two sites":          onThreeCores(layout{computes: 10 * ms, start: 150 * ms, lanes: 8, pairs: true}),
		"replicas":           onThreeCores(layout{computes: 10 * ms, start: time.Second, cold: true}),
		"replicas, 64 lanes": onThreeCores(layout{computes: 10 * ms, start: time.Second, cold: true, lanes: 64}),
	}, func(t *testing.T, p *plannedFleet) {
		const most = 300
		p.offer(20, 3*time.Second, 0)
		p.offer(2*most, 6*time.Second, 0)
		good := p.offer(2*most, 4*time.Second, 0)
		_, _, started := p.take()
		t.Logf("%.0f a second, and %d started", good, started)
		if good < 0.85*most || started > 12 {
			t.Errorf("%.0f a second were answered in time, of the %d that the cores can serve, and %d instances started", good, most, started)
		}
	})
}

func TestFunctionGrowsThoughOthersFillTheCores(t *testing.T) {
	l := onThreeCores(layout{computes: ms / 2, start: 150 * ms})
	onEach(t, map[string]layout{"clones": l}, func(t *testing.T, p *plannedFleet) {
		for stranger := range 4 {
			p.machine.compute(-stranger, time.Hour)
		}
		p.offer(200, 5*time.Second, 50*ms)
		if good := p.offer(200, 5*time.Second, 50*ms); good < 195 {
			t.Errorf("%.0f of 200 a second were answered in time", good)
		}
		p.take()
	})
}

func TestRequestsThatOnlyWaitNeedOnlyTheirLanes(t *testing.T) {
	polls := layout{rights: []int{8, 8}, cores: 32, computes: ms / 5, lanes: 1024, deadline: 10 * time.Second, start: 300 * ms, min: 1}
	onEach(t, map[string]layout{"long polls": polls}, func(t *testing.T, p *plannedFleet) {
		p.stream(10, 3*time.Second, 2*ms, 50, 2)
		p.stream(100, 25*time.Second, 5*time.Second, 500, 2)
		if started := p.wantNoneRefused(t, "with half of one instance's lanes in use"); started > 3 {
			t.Errorf("%d instances were started", started)
		}
	})
}

func TestServerWithFewerWorkersThanLanesGetsInstancesForItsWorkers(t *testing.T) {
	l := layout{rights: []int{8, 8}, cores: 32, computes: ms / 5, lanes: 256, workers: 2, deadline: 250 * ms, start: 150 * ms, min: 1}
	onEach(t, map[string]layout{"two of 256": l}, func(t *testing.T, p *plannedFleet) {
		p.offer(20, 3*time.Second, 20*ms)
		p.offer(500, 5*time.Second, 20*ms)
		if good := p.offer(500, 5*time.Second, 20*ms); good < 490 {
			t.Errorf("%.0f of 500 a second were answered in time", good)
		}
		p.take()
	})
}

func TestInstancesStopGrowingWhenTheirDatabaseAnswersNoMore(t *testing.T) {
	l := layout{rights: []int{8, 8}, cores: 32, computes: ms / 5, lanes: 16, deadline: time.Second, start: 200 * ms, min: 1}
	l.database = sync.OnceValue(func() chan struct{} { return make(chan struct{}, 1) })
	onEach(t, map[string]layout{"one row": l}, func(t *testing.T, p *plannedFleet) {
		p.offer(20, 3*time.Second, 9*ms)
		p.offer(150, time.Second, 9*ms)
		p.offer(400, 5*time.Second, 9*ms)
		good := p.offer(400, 5*time.Second, 9*ms)
		if _, _, started := p.take(); good < 90 || started > 12 {
			t.Errorf("%.0f a second were answered in time, of the database's 100, and %d instances started", good, started)
		}
		p.offer(400, 2*time.Second, 0)
		if good := p.offer(400, 3*time.Second, 0); good < 395 {
			t.Errorf("once it has recovered, %.0f of 400 a second are", good)
		}
		p.take()
	})
}
