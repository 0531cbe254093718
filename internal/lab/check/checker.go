// Package check decides whether a run kept forktree's promises, without
// trusting the system. It works from what clients sent and got back, from the
// stored files and from the operating system's list of processes.
//
// A Checker watches one machine and is told what the harness did and saw.
// Finish turns that into a History, which is plain data. Judge takes the
// histories of one or many machines and returns the Verdict.
package check

import (
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/telemetry/event"
)

// Config is what the harness set up.
type Config struct {
	Nodes     []Node // all of the fleet's
	Functions []Function
	LinkSlots int
	// AnswerWithin is the time that the third promise allows. A client that gave up sooner has not seen it
	// broken, nor kept. With 0, any silence breaks it.
	AnswerWithin time.Duration `json:",omitempty"`
}

// Node is one node of the fleet. Dir and PID are left out for a node on
// another machine.
type Node struct {
	Name, Site string
	Dir        string       // its data folder
	Key        snapshot.Key `json:"-"` // opens the copies there
	// PID returns the id of the node's latest process, which leads the process
	// group of its instances. It is called about 70 times a second.
	PID func() int `json:"-"`
}

// Function is one function of the run.
type Function struct {
	Name       string
	Quota      int
	Idempotent bool
}

const (
	processScanInterval = 15 * time.Millisecond
	diskScanInterval    = 3 * processScanInterval // so that one wake-up serves both
)

// A Checker records one machine's share of a run. Its methods are safe for
// concurrent use, and may be called in any order before Finish.
type Checker struct {
	scanning  sync.Mutex // guards processes
	processes *processWatch
	disks     *diskWatch
	stop      func()

	mu       sync.Mutex // guards the fields below
	history  History
	traffic  *traffic
	lastRead map[[2]string]string // by node and function
}

// Start begins to watch processes and disks. Call it before the first deploy.
func Start(cfg Config) *Checker {
	c := &Checker{
		processes: newProcessWatch(cfg.Nodes),
		disks:     newDiskWatch(cfg.Nodes),
		history:   History{Config: cfg, Executions: map[string]int64{}},
		traffic:   newTraffic(),
		lastRead:  map[[2]string]string{},
	}
	done := make(chan struct{})
	var watchers sync.WaitGroup
	watchers.Go(func() {
		repeat(done, processScanInterval, func() {
			c.scanning.Lock()
			defer c.scanning.Unlock()
			c.processes.scan()
		})
	})
	watchers.Go(func() { repeat(done, diskScanInterval, c.disks.scan) })
	c.stop = sync.OnceFunc(func() { close(done); watchers.Wait() })
	return c
}

// repeat calls scan at once, at every interval, and once more when done.
func repeat(done <-chan struct{}, interval time.Duration, scan func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for scan(); ; scan() {
		select {
		case <-ticker.C:
		case <-done:
			scan()
			return
		}
	}
}

func (c *Checker) record(change func(h *History)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.history)
}

// Attempt records one request, a retry being another. Memory does not grow
// with the number of attempts, beyond a one-in-256 sample of their ids.
func (c *Checker) Attempt(a Attempt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.traffic.add(a)
}

// Deploy records a deploy that has returned, in failure too.
func (c *Checker) Deploy(d Deploy) {
	c.disks.scan()
	c.record(func(h *History) { h.Deploys = append(h.Deploys, d) })
}

// Read records a node's word on a function's current snapshot. Cached reads
// that repeat the node's last one are dropped, so it is fine to poll.
func (c *Checker) Read(r Read) {
	c.record(func(h *History) {
		key := [2]string{r.Node, r.Function}
		if last, ok := c.lastRead[key]; !r.Cached || !ok || last != r.Snapshot {
			h.Reads = append(h.Reads, r)
		}
		c.lastRead[key] = r.Snapshot
	})
}

// Struck records a fault that has just hit, or is about to. Call over if it ends.
func (c *Checker) Struck(f Fault) (over func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := len(c.history.Faults)
	c.history.Faults = append(c.history.Faults, f)
	return func() { c.record(func(h *History) { h.Faults[i].Ended = time.Now() }) }
}

// Down reports whether a node has been killed or paused, and that is not over.
func (c *Checker) Down(node string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.history.Faults, func(f Fault) bool {
		return (f.Kind == Kill || f.Kind == Pause) && f.Ended.IsZero() && slices.Contains(f.Nodes, node)
	})
}

// ScaleOut records an explicit request when it has returned or was given up on.
func (c *Checker) ScaleOut(s ScaleOut) {
	c.record(func(h *History) { h.ScaleOuts = append(h.ScaleOuts, s) })
}

// Events takes a node's events, of which it keeps those about automatic
// scale-outs. Repeats do no harm.
func (c *Checker) Events(node string, events []event.Event) {
	c.record(func(h *History) {
		for _, e := range events {
			if e.Kind == event.ScaleOutBegan || e.Kind == event.ScaleOutReady || e.Kind == event.ScaleOutFailed {
				h.Events = append(h.Events, NodeEvent{Node: node, Event: e})
			}
		}
	})
}

// PeakLinks records the most lazy links that a node has had at once, according
// to witness: "the node" or "the link model", say. It is fine to poll.
func (c *Checker) PeakLinks(node string, links int, witness string) {
	c.record(func(h *History) {
		i := slices.IndexFunc(h.Links, func(p LinkPeak) bool { return p.Node == node && p.Witness == witness })
		if i < 0 {
			h.Links = append(h.Links, LinkPeak{Node: node, Links: links, Witness: witness})
			return
		}
		h.Links[i].Links = max(h.Links[i].Links, links)
	})
}

// Executions adds n to the times that instances ran a function for a client.
// Runs of the manifest's sample request must be left out.
func (c *Checker) Executions(function string, n int64) {
	c.record(func(h *History) { h.Executions[function] += n })
}

// StoredTwice reports whether two of this machine's nodes hold an intact copy
// of a snapshot now, for a harness that waits for repairs. It reads every copy
// that it has not read before, so it is not for use under load.
func (c *Checker) StoredTwice(snapshot string) bool {
	c.disks.scan()
	return c.disks.intactNow(snapshot) >= 2
}

// SoFar returns what a Checker started after a loss of power could not find out
// again: reads, processes, and the copies that are already gone. Those still on
// disk are left out, so that they count only if they survive.
func (c *Checker) SoFar() History {
	h := History{Ended: time.Now()}
	c.scanning.Lock()
	h.Processes = slices.Clone(c.processes.ended)
	for _, m := range c.processes.members {
		if p := m.Process; p.Snapshot != "" {
			p.Before = h.Ended
			h.Processes = append(h.Processes, p)
		}
	}
	h.Found.merge(c.processes.found)
	c.scanning.Unlock()

	c.disks.mu.Lock()
	for _, f := range c.disks.all {
		if !f.Until.IsZero() {
			c.disks.verify(f)
			h.Copies = append(h.Copies, f.Copy)
		}
	}
	c.disks.mu.Unlock()

	c.mu.Lock()
	defer c.mu.Unlock()
	h.Reads = slices.Clone(c.history.Reads)
	return h
}

// Finish stops watching, verifies the stored copies and returns the record.
// Call it once, before the nodes are stopped, also after a failed run: it
// releases the files that the Checker holds open.
func (c *Checker) Finish() History {
	c.stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.history
	h.Ended, h.Faults = time.Now(), slices.Clone(h.Faults) // one may still be ended
	c.processes.finish(&h)
	c.disks.finish(&h)
	judgeSightings(c.processes.sightings, c.disks.samples, &h.Found)
	c.traffic.finish(&h)
	return h
}
