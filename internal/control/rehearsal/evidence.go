package rehearsal

import (
	"cmp"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/readiness"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// A Reading is what one node says of itself, and of the functions in a rehearsal.
type Reading struct {
	Node      string  `json:"node"`
	Site      string  `json:"site,omitempty"`
	Room      int     `json:"room,omitempty"`
	Machine   string  `json:"machine"` // the same for nodes that share cores
	Cores     float64 `json:"cores"`
	IdleCores float64 `json:"idle_cores"`
	RoomFree  int     `json:"room_free"`
	Draining  bool    `json:"draining,omitempty"`

	Functions map[string]FunctionReading `json:"functions"`

	Gateway *Gateway `json:"gateway,omitempty"` // before the rehearsal
	Tally   *Tally   `json:"tally,omitempty"`   // if the node generates load
}

// A FunctionReading is one function on one node.
type FunctionReading struct {
	Quota     int           `json:"quota"` // for the whole fleet
	Calls     []string      `json:"calls,omitempty"`
	Hosts     []string      `json:"hosts,omitempty"` // and databases, that it may call
	Rights    int           `json:"rights,omitempty"`
	Ready     int           `json:"ready,omitempty"`
	Places    int           `json:"places,omitempty"` // for requests, in its ready instances
	Starting  int           `json:"starting,omitempty"`
	Replicas  bool          `json:"replicas,omitempty"` // its instances start themselves
	Arriving  bool          `json:"arriving,omitempty"` // its image is on its way here
	Full      bool          `json:"full,omitempty"`     // memory or software allows no more instances
	Failure   string        `json:"failure,omitempty"`  // of the last start
	UsedCores float64       `json:"used_cores,omitempty"`
	StartTime time.Duration `json:"start_ns,omitempty"`
	RunTime   time.Duration `json:"run_ns,omitempty"`  // of a request, once it has an instance
	Hold      time.Duration `json:"hold_ns,omitempty"` // the part of an instance's time that it takes
	Queued    int           `json:"queued,omitempty"`
	Executed  uint64        `json:"-"` // requests, wherever they entered
	Counters
}

// Counters are of the requests and calls that entered at a node since it started.
type Counters struct {
	Entered  uint64        `json:"entered,omitempty"`
	Answered uint64        `json:"answered,omitempty"`
	Dropped  uint64        `json:"dropped,omitempty"` // refused or failed
	Failed   uint64        `json:"failed,omitempty"`
	Time     time.Duration `json:"time_ns,omitempty"` // the sum of those that have ended
}

// A Moment is the fleet's state at a time from the rehearsal's start.
type Moment struct {
	At        time.Duration
	IdleShare float64 // of all cores
	Functions map[string]State
}

// A State is one function in the whole fleet.
type State struct {
	Calls, Hosts    []string
	Quota, Rights   int // rights are those of the nodes that answered
	Ready, Starting int
	Places          int // for requests, in the ready instances
	Queued          int
	Replicas        bool
	Arriving        int  // nodes that wait for the image
	Room            bool // some node has room for another instance
	Silent          int  // nodes that did not answer
	Failure         string
	StartTime       time.Duration
	RunTime         time.Duration // the mean over ready instances
	Hold            time.Duration // likewise
	Sites           readiness.Sites
	// UsedCores are its instances'. Cores and IdleCores are those of the machines that run it or have room for it.
	UsedCores, Cores, IdleCores float64

	// These are means over the last second or so. The rates are in requests a second.
	Offered, Answered, Dropped, Failed float64
	Latency                            time.Duration
	// Held is how long a request kept its place at least, if others queued throughout. It lags less than RunTime, which nodes smooth.
	Held time.Duration
}

// rateSpan is the least span over which rates are taken.
const rateSpan = time.Second

// A History turns the nodes' readings into Moments.
type History struct {
	Moments []Moment
	recent  []counted // back to the newest that is rateSpan old
}

type counted struct {
	at       time.Duration
	counters map[[2]string]Counters // by node and function
	taken    map[string]int         // each function's places on the nodes where it has a queue
}

// Add takes the readings of one time. silent nodes gave none.
func (h *History) Add(at time.Duration, readings []Reading, silent int) {
	now := counted{at, map[[2]string]Counters{}, map[string]int{}}
	h.recent = append(h.recent, now)
	for len(h.recent) > 2 && at-h.recent[1].at >= rateSpan {
		h.recent = h.recent[1:]
	}
	before := h.recent[0]
	all, states, usable, grown := machines{}, map[string]State{}, map[string]machines{}, map[string]Counters{}
	for _, node := range readings {
		all[node.Machine] = node
		for name, f := range node.Functions {
			states[name] = states[name].with(node, f)
			if usable[name] == nil {
				usable[name] = machines{}
			}
			if f.Ready > 0 || hasRoom(node, f) {
				usable[name][node.Machine] = node
			}
			if f.Queued > 0 {
				now.taken[name] += f.Places
			}
			key := [2]string{node.Node, name}
			now.counters[key] = f.Counters
			if old, known := before.counters[key]; known {
				grown[name] = grown[name].plusGrowth(old, f.Counters)
			}
		}
	}
	for name, s := range states {
		c, seconds := grown[name], (at - before.at).Seconds()
		rate := func(n uint64) float64 { return score.Ratio(float64(n), seconds) }
		s.Offered, s.Answered, s.Dropped, s.Failed = rate(c.Entered), rate(c.Answered), rate(c.Dropped), rate(c.Failed)
		taken := slices.MinFunc(h.recent, func(a, b counted) int { return a.taken[name] - b.taken[name] }).taken[name]
		s.Held = (at - before.at) * time.Duration(taken) / time.Duration(max(c.Answered+c.Failed, uint64(taken), 1))
		s.Latency = c.Time / time.Duration(max(c.Answered+c.Dropped, 1))
		s.Cores, s.IdleCores = usable[name].cores()
		s.Silent = silent
		states[name] = s
	}
	cores, idle := all.cores()
	h.Moments = append(h.Moments, Moment{At: at, IdleShare: score.Ratio(idle, cores), Functions: states})
}

func hasRoom(node Reading, f FunctionReading) bool {
	return node.RoomFree > 0 && !node.Draining && !f.Full
}

func (s State) with(node Reading, f FunctionReading) State {
	s.Calls, s.Hosts = f.Calls, f.Hosts
	s.Quota, s.Rights = max(s.Quota, f.Quota), s.Rights+f.Rights
	s.RunTime += (f.RunTime - s.RunTime) * time.Duration(f.Ready) / time.Duration(max(s.Ready+f.Ready, 1))
	s.Hold += (cmp.Or(f.Hold, s.Hold) - s.Hold) * time.Duration(f.Ready) / time.Duration(max(s.Ready+f.Ready, 1))
	s.Ready, s.Starting, s.Queued = s.Ready+f.Ready, s.Starting+f.Starting, s.Queued+f.Queued
	s.Places += f.Places
	s.Replicas, s.Room = s.Replicas || f.Replicas, s.Room || hasRoom(node, f)
	s.StartTime, s.UsedCores = max(s.StartTime, f.StartTime), s.UsedCores+f.UsedCores
	if !node.Draining {
		s.Sites = s.Sites.With(node.Site, node.Room, f.Entered)
	}
	if f.Arriving {
		s.Arriving++
	}
	if f.Failure != "" {
		s.Failure = node.Node + ": " + f.Failure
	}
	return s
}

// plusGrowth adds what a node has counted between two readings, unless it has restarted between them.
func (c Counters) plusGrowth(old, now Counters) Counters {
	if now.Entered < old.Entered || now.Answered < old.Answered || now.Dropped < old.Dropped || now.Failed < old.Failed {
		return c
	}
	return Counters{
		Entered: c.Entered + now.Entered - old.Entered, Answered: c.Answered + now.Answered - old.Answered,
		Dropped: c.Dropped + now.Dropped - old.Dropped, Failed: c.Failed + now.Failed - old.Failed, Time: c.Time + now.Time - old.Time,
	}
}

// machines has one node's reading for each machine.
type machines map[string]Reading

func (m machines) cores() (all, idle float64) {
	for _, node := range m {
		all, idle = all+node.Cores, idle+node.IdleCores
	}
	return all, idle
}

// Reach returns a function, and then all that it can reach by calls.
func Reach(function string, spec func(name string) manifest.Function) []string {
	names := []string{function}
	for i := 0; i < len(names); i++ {
		for _, callee := range spec(names[i]).Calls {
			if !slices.Contains(names, callee) {
				names = append(names, callee)
			}
		}
	}
	return names
}
