// Package soak draws a long run of random faults from a seed, as a scenario for
// package bench, and judges its report.
//
// A seed fixes the traffic and the schedule. It cannot fix how real processes
// interleave, nor whom a target such as "leader" finds.
package soak

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/lab/scenario"
)

const (
	// A run is made of rounds. Events begin in a round's storm, and overlap. All
	// have ended by longestFault after it, and the rest of the round is calm.
	Round        = 15 * time.Second
	storm        = 7 * time.Second
	longestFault = 4 * time.Second

	faultsPerRound = 6
	// diskEvery is the rounds between two spoilt disks. The promises assume that
	// one is repaired before the next is lost.
	diskEvery = 2

	// standbyMB holds any one function's image, and no two.
	standbyMB = 90
)

// A kind is an action and one of the targets that it can have.
type kind struct {
	do     scenario.Action
	target scenario.Target
}

func everyKind() []kind {
	nodes := []scenario.Target{
		scenario.BusiestParent, scenario.Publisher, scenario.AnyNode, scenario.AnySite,
		scenario.BusiestSite, scenario.Leader, scenario.Planner,
	}
	var kinds []kind
	for _, target := range nodes {
		for _, do := range []scenario.Action{scenario.Kill, scenario.Pause, scenario.Partition, scenario.SlowLink} {
			kinds = append(kinds, kind{do, target})
		}
	}
	for _, do := range []scenario.Action{scenario.StaleHeat, scenario.FillSlots} {
		kinds = append(kinds, kind{do, scenario.All}, kind{do, scenario.AnyNode}, kind{do, scenario.BusiestParent})
	}
	return append(kinds,
		kind{scenario.Kill, scenario.AnyInstance}, kind{scenario.Pause, scenario.AnyInstance},
		kind{scenario.Kill, scenario.All}, kind{scenario.Pause, scenario.All})
}

// Draw returns a run of whole rounds that lasts at least as long as asked, at
// about the given requests a second. A shorter run with the same seed is the
// beginning of a longer one.
func Draw(seed uint64, length time.Duration, rate float64) *scenario.Scenario {
	// Each function keeps this many instances busy at its mean rate, whatever that is.
	service := func(busy, share float64) time.Duration {
		return min(50*time.Millisecond, time.Duration(busy/(share*rate)*float64(time.Second)))
	}
	function := func(name string, service time.Duration, quota int) scenario.Function {
		return scenario.Function{
			Name: name, HeapMB: 24, Incompressible: 0.9, ColdStart: time.Second, Service: service, Lookups: 20, Writes: 2,
			Quota: quota, Start: scenario.Start{Instances: 2, Where: scenario.Publishers},
			Traffic: scenario.Traffic{KeySkew: 1.1, SiteSkew: 0.8},
		}
	}
	s := &scenario.Scenario{
		Name: "soak", Seed: seed, Deadline: 250 * time.Millisecond,
		Fleet: scenario.Fleet{
			// An image takes about half a second on these links, so faults find some on their way.
			Sites: []int{3, 3, 3}, SiteLinkMbit: 400, NodeLinkMbit: 400,
			MinSiteRTT: 5 * time.Millisecond, MaxSiteRTT: 30 * time.Millisecond, NodeRTT: 200 * time.Microsecond,
			LinkSlots: 4, InstancesPerNode: 6,
		},
		Functions: []scenario.Function{function("checkout", service(8, 0.85), 30), function("search", service(2, 0.15), 10)},
	}
	d := dealer{Scenario: s, random: s.Rand("soak")}
	rounds := max(1, int((length+Round-1)/Round))
	for round := range rounds {
		d.from = time.Duration(round) * Round
		d.traffic(&s.Functions[0].Traffic, 0.85*rate)
		d.traffic(&s.Functions[1].Traffic, 0.15*rate)
		d.faults(round%diskEvery == 0)
		d.requests()
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	s.Score = scenario.Window{To: s.Duration()}
	return s
}

// AddStandby gives a drawn run a function that has buyers only for a moment in each
// storm. Nodes keep it on standby, where the others' spikes and releases overwrite it.
func AddStandby(s *scenario.Scenario) {
	f := s.Functions[len(s.Functions)-1]
	rate := f.Traffic.Rate(0)
	f.Name, f.Traffic.RPS, f.Traffic.HotSetMovesAt = "gifts", []scenario.Point{{}}, nil
	d := dealer{Scenario: s, random: s.Rand("standby")}
	for from := time.Duration(0); from < s.Duration(); from += Round {
		at := from + d.between(time.Second, storm-2*time.Second)
		f.Traffic.RPS = append(f.Traffic.RPS,
			scenario.Point{At: at}, scenario.Point{At: at + time.Second, Rate: 2 * rate}, scenario.Point{At: at + 2*time.Second}, scenario.Point{At: from + Round})
	}
	s.Functions, s.Fleet.StandbyMB = append(s.Functions, f), new(standbyMB)
}

// AddFencing gives a drawn run's nodes a fencing command, with so little patience that
// it is run on nodes that are about to come back. Each storm also gets a drain, and a
// request for the whole quota just after the node with the most rights has failed.
func AddFencing(s *scenario.Scenario) {
	s.Fleet.FenceAfter = time.Second
	d, f := dealer{Scenario: s, random: s.Rand("fencing")}, s.Functions[0]
	for d.from = 0; d.from < s.Duration(); d.from += Round {
		failure := d.fault(kind{pick(d.random, scenario.Kill, scenario.Pause), scenario.MostRights})
		failure.For = d.between(longestFault/2, longestFault)
		demand := scenario.Event{At: failure.At, Do: scenario.Scale, Function: f.Name, Instances: f.Quota}
		d.Events = append(d.Events, failure, demand, d.fault(kind{scenario.Stop, scenario.AnyNode}))
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
}

// AddCalls gives a drawn run a function of the highest priority, which calls a private one, which calls one that has buyers
// of its own and the lowest priority. The quotas then come to more than the fleet's room.
func AddCalls(s *scenario.Scenario) {
	search := &s.Functions[1]
	basket, pricing := *search, *search
	search.Priority = -1
	basket.Name, basket.Priority, basket.Concurrency, basket.Calls = "basket", 10, 4, []string{"pricing"}
	pricing.Name, pricing.Traffic, pricing.Calls = "pricing", scenario.Traffic{}, []string{search.Name}
	basket.Traffic.HotSetMovesAt = nil

	d := dealer{Scenario: s, random: s.Rand("calls")}
	for d.from = 0; d.from < s.Duration(); d.from += Round {
		d.traffic(&basket.Traffic, search.Traffic.Rate(0)/3)
		d.Events = append(d.Events, scenario.Event{At: d.from + d.between(0, storm), Do: scenario.Publish, Function: pricing.Name})
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	s.Functions = append(s.Functions, basket, pricing)
}

// AddTroubles has a drawn run's refused buyers try again. In each storm the first function's payment
// provider turns slow, at times for longer than the deadline, and some of its instances fail every request.
func AddTroubles(s *scenario.Scenario) {
	for i := range s.Functions {
		s.Functions[i].Traffic.Retry = scenario.Retry{After: 100 * time.Millisecond, Max: 2}
	}
	d, f := dealer{Scenario: s, random: s.Rand("troubles")}, &s.Functions[0]
	f.Payment = time.Millisecond
	for d.from = 0; d.from < s.Duration(); d.from += Round {
		slow, failing := d.fault(kind{do: scenario.SlowHost}), d.fault(kind{do: scenario.FailInstances})
		slow.Function, slow.Delay = f.Name, pick(d.random, s.Deadline/5, s.Deadline, 4*s.Deadline)
		failing.Function, failing.Count = f.Name, 1+d.random.IntN(3)
		d.Events = append(d.Events, slow, failing)
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
}

// A dealer adds one round at a time.
type dealer struct {
	*scenario.Scenario
	random *rand.Rand
	from   time.Duration
	deck   []kind // dealt without replacement, so that a short run has every kind too
}

func (d *dealer) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.random.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// traffic adds a lull, a spike at some time in the storm, and the mean for the calm.
func (d *dealer) traffic(t *scenario.Traffic, mean float64) {
	if d.from == 0 {
		t.RPS = []scenario.Point{{Rate: mean}}
	}
	spike := d.from + d.between(2*time.Second, storm-2*time.Second)
	t.RPS = append(t.RPS,
		scenario.Point{At: d.from + time.Second, Rate: mean / 5}, scenario.Point{At: spike, Rate: mean / 5},
		scenario.Point{At: spike + time.Second, Rate: 2 * mean}, scenario.Point{At: spike + 3*time.Second, Rate: 2 * mean},
		scenario.Point{At: spike + 4*time.Second, Rate: mean}, scenario.Point{At: d.from + Round, Rate: mean})
	t.HotSetMovesAt = append(t.HotSetMovesAt, spike)
}

func (d *dealer) faults(spoilDisk bool) {
	for range faultsPerRound {
		if len(d.deck) == 0 {
			d.deck = everyKind()
			d.random.Shuffle(len(d.deck), func(i, j int) { d.deck[i], d.deck[j] = d.deck[j], d.deck[i] })
		}
		e := d.fault(d.deck[0])
		d.deck = d.deck[1:]
		if e.Target == scenario.AnyNode || e.Target == scenario.AnyInstance {
			e.Count += d.random.IntN(3)
		}
		d.Events = append(d.Events, e)
	}
	if spoilDisk {
		e := d.fault(kind{scenario.Kill, pick(d.random, scenario.Publisher, scenario.Leader, scenario.AnyNode)})
		e.Disk = pick(d.random, scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt)
		d.Events = append(d.Events, e)
	}
}

func (d *dealer) fault(k kind) scenario.Event {
	e := scenario.Event{
		At: d.from + d.between(0, storm), For: d.between(50*time.Millisecond, longestFault),
		Do: k.do, Target: k.target, Count: 1,
	}
	switch k.do {
	case scenario.Kill:
		e.Disk = scenario.DiskKept
	case scenario.Partition:
		e.OneWay = d.random.IntN(2) == 0
	case scenario.SlowLink:
		e.Mbit = pick(d.random, 1.0, 10, 50)
	}
	return e
}

func (d *dealer) requests() {
	published, scaled := pick(d.random, d.Functions...), pick(d.random, d.Functions...)
	d.Events = append(d.Events,
		scenario.Event{At: d.from + d.between(0, storm), Do: scenario.Publish, Function: published.Name},
		// Some ask for more than the quota.
		scenario.Event{At: d.from + d.between(0, storm), Do: scenario.Scale, Function: scaled.Name, Instances: 1 + d.random.IntN(scaled.Quota*5/4)})
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
