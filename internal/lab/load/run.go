package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/purchase"
)

const (
	tick          = 10 * time.Millisecond // for probes, pools and the record
	expireEvery   = 250 * time.Millisecond
	progressEvery = 250 * time.Millisecond
	// maxPreparation bounds the opening of connections before the start.
	maxPreparation = 10 * time.Second
	// linger is how long the generator listens for stray bytes at the end.
	linger = 50 * time.Millisecond
	// maxBurst is how many overdue requests go out between looks at the
	// responses, which free connections and show that nodes are alive.
	maxBurst = 64
	// Connections opened at once for each node's pool, before and in the run.
	refillBefore, refillDuring = 64, 4
	// spareDescriptors are left to the rest of the process.
	spareDescriptors = 100
	// browserRate is how many requests a second one generator's browsers may make. In a ramp most begin with a handshake.
	browserRate = 1600
	// pollRate is the same for buyers who wait in a room, each of whom asks about once in usualSleep.
	pollRate, usualSleep = 6000, 5 * time.Second

	never = time.Duration(math.MaxInt64 / 2)
)

// A generator is one run of a job. One goroutine owns all of it. Its clock
// counts from its creation, since it works before the start time is known.
type generator struct {
	job       Job
	created   time.Time
	zero, end time.Duration // the scenario's second 0, and the last moment to send

	functions []*function
	arrivals  *scenario.Arrivals
	next      *buyer                 // nil once the traffic has ended
	later     purchase.Later[*buyer] // those who are in the middle of a purchase, or wait for one
	visitors  string                 // begins their names

	nodes  []*node // by the scenario's index
	sites  []ring  // nodes that have a gateway
	fleet  ring
	refuge ring    // where the home's buyers go first when its site is lost; empty for anywhere
	home   *node   // of the job, or nil
	relief []*node // those that share the home's buyers by weight, itself first
	luck   *rand.Rand
	heard  bool // some node has answered

	site siteWatch

	browsers      *browsers // nil in a scenario with none
	poller        *poller
	conns         map[int32]*conn
	open          int
	openingAbroad int    // for buyers
	in, out, body []byte // scratch space
	refill        int

	nextTick, nextExpiry, nextProgress time.Duration

	recorder           *recorder
	summary            Summary
	progress, reported Progress
	reports            chan Progress
}

// Run carries out a job in this process. It opens its connections and then
// waits for the job's start time, or starts at once if there is none. progress
// may be nil; it is called from another goroutine, and misses reports if slow.
func Run(ctx context.Context, job Job, progress func(Progress)) (*Summary, error) {
	return run(ctx, job, func() (time.Time, error) { return job.Start, nil }, progress)
}

// run calls start once it is ready, and keeps its connections up meanwhile.
func run(ctx context.Context, job Job, start func() (time.Time, error), progress func(Progress)) (_ *Summary, err error) {
	g, err := newGenerator(job)
	if err != nil {
		return nil, err
	}
	reported := make(chan struct{})
	go func() {
		defer close(reported)
		for p := range g.reports {
			if progress != nil {
				progress(p)
			}
		}
	}()
	defer func() {
		err = errors.Join(err, g.shutDown())
		<-reported
	}()

	if err := g.prepare(ctx); err != nil {
		return nil, err
	}
	if job.HeedWeights {
		asking, stop := context.WithCancel(ctx)
		defer stop()
		g.askWeights(asking)
	}
	if err := g.awaitStart(ctx, start); err != nil {
		return nil, err
	}
	if err := g.until(ctx, func() bool { return g.now() >= g.zero-tick }); err != nil {
		return nil, err
	}
	g.refill = refillDuring
	cpuBefore, lastPoint := cpuTime(), g.zero+job.Scenario.Duration()
	if err := g.until(ctx, func() bool {
		select {
		case <-job.Enough:
			g.next, lastPoint = nil, 0
		default:
		}
		return g.next == nil && g.progress.Waiting == 0 && g.now() >= lastPoint
	}); err != nil {
		return nil, err
	}
	g.summary.CPU = cpuTime() - cpuBefore
	quiet := g.now() + linger
	if err := g.until(ctx, func() bool { return g.now() >= quiet }); err != nil {
		return nil, err
	}
	return &g.summary, nil
}

func newGenerator(job Job) (*generator, error) {
	if job.Scenario == nil || job.Scenario.Duration() <= 0 || len(job.Gateways) == 0 {
		return nil, errors.New("a job needs a scenario with traffic, and gateways")
	}
	if err := job.Share.Validate(job.Scenario.Fleet); err != nil {
		return nil, err
	}
	allowed := allowedConnections()
	job.MaxConnections = min(cmp.Or(job.MaxConnections, allowed), allowed)
	job.Patience = cmp.Or(job.Patience, scenario.Settle)

	g := &generator{
		job: job, created: time.Now(), zero: never, end: never, nextProgress: never,
		conns: map[int32]*conn{}, in: make([]byte, 64<<10), refill: refillBefore,
		summary: Summary{Share: job.Share, Tally: report.NewTally(job.Scenario), Errors: map[string]int64{}},
		reports: make(chan Progress, 16), luck: job.Scenario.Rand(fmt.Sprint("balancer of ", job.Share)),
	}
	g.visitors = fmt.Sprintf("%x-", job.Scenario.Rand(fmt.Sprint("visitors of ", job.Share, job.Home)).Uint32())
	var records []uint64
	g.functions, records = newFunctions(job.Scenario)
	g.arrivals = job.Scenario.Arrivals(job.Share, records)
	err := g.layOut()
	if err != nil {
		return nil, err
	}
	g.site = g.newSiteWatch()
	if g.poller, err = newPoller(); err != nil {
		return nil, err
	}
	g.poller.alone = job.ownProcess
	if g.recorder, err = newRecorder(job.RecordPath); err != nil {
		g.poller.close()
		return nil, err
	}
	if job.Scenario.HasBrowsers() {
		g.browsers = newBrowsers(job)
	}
	return g, nil
}

func allowedConnections() int {
	limit := unix.Rlimit{Cur: 1024}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // the Go runtime has already raised it as far as it goes
	return max(int(min(limit.Cur, 1<<17))-spareDescriptors, 1)
}

// ProcessesFor is how many generators must share a scenario's whole traffic, so that each has descriptors and time for its buyers.
func ProcessesFor(s *scenario.Scenario) int {
	var connections, rate, polls float64
	for _, f := range s.Functions {
		if habit := f.Traffic.Buyers; habit.Requests > 0 {
			connections += f.Traffic.PeakRate() * (min(habit.Think, s.Duration()) + backlog).Seconds()
			rate += f.Traffic.PeakRate()
		}
		if f.Traffic.Purchase.Steps > 0 {
			polls += f.Traffic.PeakRate() + f.Traffic.Total()/usualSleep.Seconds()
		}
	}
	return 1 + int(max(connections/(0.75*float64(allowedConnections())), rate/browserRate, polls/pollRate))
}

func (g *generator) now() time.Duration { return time.Since(g.created) }

// prepare opens the pools, to all nodes that take connections.
func (g *generator) prepare(ctx context.Context) error {
	err := g.until(ctx, func() bool {
		for _, n := range g.fleet.nodes {
			filled := n.probes == 0 && (n.open >= n.want || g.open >= g.job.MaxConnections)
			if n.health != refusing && !filled {
				return g.now() > maxPreparation
			}
		}
		return true
	})
	if err != nil || g.heard {
		return err
	}
	for _, n := range g.fleet.nodes {
		if n.want > 0 {
			return fmt.Errorf("no gateway answers; is the cluster up? %s at %s: %w", n.name, n.host, cmp.Or(n.lastError, errNoAnswer))
		}
	}
	return nil
}

func (g *generator) awaitStart(ctx context.Context, start func() (time.Time, error)) error {
	type result struct {
		at  time.Time
		err error
	}
	told := make(chan result, 1)
	go func() {
		at, err := start()
		told <- result{at, err}
	}()
	// The start may lie only a moment ahead, so look for it often.
	if err := g.until(ctx, func() bool {
		g.nextTick = min(g.nextTick, g.now()+time.Millisecond)
		return len(told) > 0
	}); err != nil {
		return err
	}
	r := <-told
	if r.at.IsZero() {
		r.at = time.Now()
	}
	g.summary.Start = r.at
	g.zero = g.now() + time.Until(r.at)
	g.end = g.zero + g.job.Scenario.Duration() + cmp.Or(g.job.Overtime, g.job.Patience)
	g.nextProgress = g.zero + progressEvery
	g.drawBuyer()
	return r.err
}

// until runs the generator's loop until done. Each turn reads before it
// judges silence, so a stall of the generator's own is not blamed on a node.
func (g *generator) until(ctx context.Context, done func() bool) error {
	for !done() {
		now := g.listen()
		g.dispatch(now)
		if now >= g.nextTick {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			g.keepHouse(now)
		}
	}
	return nil
}

// listen sleeps until there is work, and takes in all that nodes had sent by the time that it returns.
func (g *generator) listen() (now time.Duration) {
	var lines map[int32]*line
	if g.browsers != nil {
		lines = g.browsers.lines
	}
	g.poller.wait(g.nextWake() - g.now())
	now = g.now()
	for more, left := true, len(g.conns)+len(lines); more && left >= 0; left -= len(g.poller.events) {
		var events []unix.EpollEvent
		events, more = g.poller.ready()
		for _, e := range events {
			if c := g.conns[e.Fd]; c != nil {
				g.handle(c, e.Events)
			} else if l := lines[e.Fd]; l != nil {
				g.handleLine(l, e.Events)
			}
		}
	}
	return now
}

func (g *generator) nextWake() time.Duration {
	wake := g.nextTick
	if g.next != nil {
		wake = min(wake, g.next.due)
	}
	if at, ok := g.later.Soonest(); ok {
		wake = min(wake, at)
	}
	for _, f := range g.functions {
		if len(f.retries) > 0 {
			wake = min(wake, f.retries[0].due)
		}
	}
	return wake
}

func (g *generator) drawBuyer() {
	g.next = nil
	if a, ok := g.arrivals.Next(); ok {
		g.next = &buyer{Arrival: a, number: uint64(g.progress.Offered), due: g.zero + a.Due}
	}
}

// dispatch starts the attempts that were due by now.
func (g *generator) dispatch(now time.Duration) {
	begin := func(b *buyer) {
		b.sent, b.lag, b.starved = NotSent, g.now()-b.due, false
		g.noticeSilence(cmp.Or(g.home, g.nodes[b.Node]), now)
		g.route(b)
	}
	for i := 0; i < maxBurst && g.next != nil && g.next.due <= now; i++ {
		g.progress.Offered++
		g.progress.Waiting++
		if g.browsers != nil {
			g.next.browser = g.browsers.choose(g.next.Arrival, g.functions[g.next.Function].Traffic.Buyers)
		}
		g.beginVisit(g.next)
		begin(g.next)
		g.drawBuyer()
	}
	for range maxBurst {
		_, b, due := g.later.Pop(now)
		if !due {
			break
		}
		begin(b)
	}
	for _, f := range g.functions {
		for i := 0; i < maxBurst && len(f.retries) > 0 && f.retries[0].due <= now; i++ {
			b := f.retries[0]
			f.retries = f.retries[1:]
			begin(b)
		}
	}
}

func (g *generator) keepHouse(now time.Duration) {
	g.nextTick = now + tick
	g.watchSite(now)
	avoided := g.avoided()
	for _, n := range g.fleet.nodes {
		g.tend(n, now, g.refill, avoided)
	}
	g.recorder.flush()
	if now >= g.nextExpiry {
		g.nextExpiry = now + expireEvery
		g.expire(now)
	}
	if now >= g.nextProgress {
		g.nextProgress = now + progressEvery - (now-g.zero)%progressEvery
		g.reportProgress(now)
	}
}

func (g *generator) reportProgress(now time.Duration) {
	p := g.progress
	p.At = now - g.zero
	seconds := (p.At - g.reported.At).Seconds()
	p.OfferedRPS = math.Round(float64(p.Offered-g.reported.Offered) / seconds)
	p.GoodRPS = math.Round(float64(p.Good-g.reported.Good) / seconds)
	p.Avoided = g.avoided()
	g.reported = p
	select {
	case g.reports <- p:
	default:
	}
}

// shutDown records whatever an interrupted run still had in flight.
func (g *generator) shutDown() error {
	if g.browsers != nil {
		g.stopBrowsers()
	}
	for _, c := range g.conns {
		if g.close(c); c.buyer != nil {
			g.fail(c.buyer, c.node, TimedOut, "the run was interrupted")
		}
	}
	g.poller.close()
	close(g.reports)
	return g.recorder.close()
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
