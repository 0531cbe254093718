package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// How often a thread is woken in the course of each kind of job.
const (
	gatewayWakes  = 2 // the gateway, then the client
	instanceWakes = 3 // the worker twice, as it sleeps out its service time, then the node
	faultWakes    = 4 // the fault's handler, the parent, the receiver and the worker
	forkWakes     = 4 // two exchanges with the worker before the sample
	messageWakes  = 1
)

const (
	// crowdWindow is the spell over which a processor's load is taken.
	crowdWindow = 20 * time.Millisecond
	// fullestLoad bounds the crowd: a machine has only so many threads.
	fullestLoad = 0.9
	// crowdedRivals is the crowd in which Costs.CrowdedWake is measured.
	crowdedRivals = 4
	// flowsPartOfCores is what streams' threads win against those of requests.
	flowsPartOfCores = 0.25
	// hostStall is the mean length of the stalls that make up Hardware.IdleWake:
	// about a time slice of the host's.
	hostStall = 3 * time.Millisecond
)

// A processor is a set of cores. Its resource is what background work leaves of them.
type processor struct {
	resource
	count, background float64 // cores; the latter on an idle machine
	idleWake          time.Duration
	luck              *rand.Rand

	// Of the last crowdWindow.
	load float64       // from 0 to 1
	wake time.Duration // a thread's mean wait for a core

	loadAt                     time.Duration
	usedBefore, backgroundUsed float64 // CPU seconds until loadAt
}

func newProcessor(h Hardware, costs *Costs) *processor {
	p := &processor{count: h.Cores, background: min(costs.BackgroundCores/h.Speed, h.Cores/2), idleWake: h.IdleWake}
	p.perSecond, p.flowsPart = p.count-p.background, flowsPartOfCores
	return p
}

// used is the CPU seconds so far.
func (p *processor) used(now time.Duration) float64 {
	return p.small + p.bulk + p.backgroundUsed + (p.count-p.perSecond)*(now-p.loadAt).Seconds()
}

// rivals is how many threads a waking one finds ahead of it on its core, on
// average. The chance that no core is idle is Sakasegawa's for a queue with
// several servers. journal/decisions/simulator.md compares this with real machines.
func rivals(load, cores float64) float64 {
	load = min(load, fullestLoad)
	return math.Pow(load, math.Sqrt(2*(cores+1))) / (1 - load)
}

func (p *processor) takeLoad(now time.Duration, costs *Costs) {
	used := p.used(now)
	p.load = min(1, (used-p.usedBefore)/p.count/(now-p.loadAt).Seconds())
	p.wake = time.Duration(float64(costs.CrowdedWake) / crowdedRivals * rivals(p.load, p.count))
	p.loadAt, p.usedBefore, p.backgroundUsed = now, used, used-p.small-p.bulk
	p.perSecond = p.count - p.background*(1-costs.WakeShare*p.load)
}

// occupy charges a job to the cores, and returns its wait for them. The work is
// what it would take on an idle machine.
func (n *node) occupy(p *processor, work time.Duration, wakes int) time.Duration {
	if n.now-p.loadAt >= crowdWindow {
		p.takeLoad(n.now, &n.Costs)
	}
	if p == n.machine.cores {
		n.naps.add(max(0, p.busyUntil-n.now) + p.wake + p.idleWake)
	}
	wait := p.queue(n.now, work.Seconds()*(1-n.Costs.WakeShare*p.load)) + time.Duration(wakes)*p.wake
	if p.idleWake > 0 && p.luck.Float64() < float64(wakes)*(1-p.load)*float64(p.idleWake)/float64(hostStall) {
		wait += time.Duration(p.luck.ExpFloat64() * float64(hostStall))
	}
	return wait
}

// compute runs a job that takes so long at speed 1, and returns how long it waits for a core.
func (n *node) compute(m *machine, work time.Duration, wakes int) time.Duration {
	return n.occupy(m.cores, m.hardware.slowed(work), wakes)
}

// tunnel takes a message through the machine's tunnel, if it has one, and
// returns how long it waits for a core. The round trips hold the work itself.
func (n *node) tunnel(m *machine, bytes float64) time.Duration {
	if m.hardware.TunnelMessage == 0 {
		return 0
	}
	return n.occupy(m.cores, m.hardware.TunnelMessage+seconds(bytes*m.hardware.tunnelByte()), messageWakes)
}

func (h *Hardware) slowed(d time.Duration) time.Duration { return time.Duration(float64(d) / h.Speed) }

// tunnelByte is in CPU seconds.
func (h *Hardware) tunnelByte() float64 { return h.TunnelMB.Seconds() / 1e6 }
