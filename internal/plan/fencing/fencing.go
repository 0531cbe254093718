// Package fencing decides which silent nodes to power off, so that the quota
// rights which they hold can be used again.
//
// The quota does not rest on anything here: rights move only after the operator's
// command has said that the machine is off. These rules keep that command away
// from machines that are still of use.
package fencing

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// DefaultPatience outlasts a restart of the node's process.
	DefaultPatience = 3 * time.Second
	// LastLook is how long a node is probed without a pause between the decision to power it off and the command.
	// It is the end of the patience.
	LastLook = time.Second
	// leastProbes keeps the prober's own freeze from passing for another node's silence.
	leastProbes = 3
	// longestRound is above all the timeouts of a round of probes. What a longer one found is out of date.
	longestRound = 4 * time.Second
	// retryAfter is the pause after a command has failed.
	retryAfter = 5 * time.Second
	// mostAtOnce bounds the commands that run together.
	mostAtOnce = 64
)

// A Supply is one function's rights and the demand for them, as the lead planner sees it.
type Supply struct {
	Minted, Quota int
	Held, Room    int // of the nodes that the lead reaches
	Wanted        int // instances
}

// Stranded is the rights that are out of the lead's reach.
func (s Supply) Stranded() int { return max(0, s.Minted-s.Held) }

// Shortage is how many of those would be running instances, if they were in reach.
func (s Supply) Shortage() int { return max(0, min(s.Wanted, s.Room, s.Quota, s.Minted)-s.Held) }

// Missing says whether any function's rights are stranded, and whether demand needs them.
func Missing(supplies map[string]Supply) (stranded, needed bool) {
	for _, s := range supplies {
		stranded, needed = stranded || s.Stranded() > 0, needed || s.Shortage() > 0
	}
	return stranded, needed
}

// A Reply is what came of a probe.
type Reply int

const (
	Silent   Reply = iota
	Refused        // the machine says that nothing listens on the port
	Answered       // the node's process does
	Unseen         // no answer, from a gateway that the witness could not reach before either
)

// A Suspect holds rights, and does not answer the lead on its peer port.
type Suspect struct {
	Node        string
	Incarnation int64          // changes when the node restarts
	Rights      map[string]int // by function

	Peer, Gateway Reply   // what the lead got from its two ports
	Witnesses     []Reply // what nodes of its own site got from its gateway
	ReachedBy     string  // another member that it answers on either port, if one is known
	EtcdNeeds     string  // why etcd cannot do without it, if so
}

// Reach compares the nodes that report to the lead with the members that are not known to be off.
type Reach struct{ Reporting, Members int }

// most is true for at most one side of any cut.
func (r Reach) most() bool { return 2*r.Reporting > r.Members }

// An Action is what to do about a suspect.
type Action string

const (
	PowerOff Action = "power off" // run the command that may stop a machine
	Confirm  Action = "confirm"   // run the one that only looks
	Spare    Action = "spare"     // tell the operator why neither is run
)

// A Decision other than Spare must be followed by a call to Done.
type Decision struct {
	Suspect
	Action Action
	Reason string // for Spare
}

// A Fencer follows the suspects from one round of probes to the next.
type Fencer struct {
	Patience                time.Duration // of silence, before any command
	CanPowerOff, CanConfirm bool          // which commands the operator has given; one at least

	silences map[string]*silence
	running  map[string]bool
}

// A silence is an unbroken run of failed probes of one incarnation.
type silence struct {
	incarnation int64
	since       time.Duration
	probes      int
	retryAt     time.Duration
	told        string // the last reason to spare it
}

// due counts the last look, or the command that only looks, as one more probe.
func (q *silence) due(now, patience time.Duration, action Action) bool {
	probes := q.probes
	if action != Spare {
		probes++
	}
	if action == PowerOff {
		patience -= LastLook
	}
	return probes >= leastProbes && now >= max(q.since+patience, q.retryAt)
}

// Review takes a round of probes that ran from began to now, while etcd had a
// quorum. It fences no more nodes than the shortages need, the largest holders first.
func (f *Fencer) Review(began, now time.Duration, reach Reach, supplies map[string]Supply, suspects []Suspect) (decisions []Decision) {
	if f.track(began, suspects); now-began > longestRound {
		return nil
	}
	shortage := map[string]int{}
	for function, supply := range supplies {
		// The lead's count lags behind the ledger, and may still lack rights that have been reclaimed.
		inReach := supply.Minted
		for _, s := range suspects {
			inReach -= s.Rights[function]
		}
		supply.Held = max(supply.Held, inReach)
		shortage[function] = supply.Shortage()
	}
	relief := func(s Suspect) (rights int) {
		for function, count := range s.Rights {
			rights += min(count, max(0, shortage[function]))
		}
		return rights
	}
	expect := func(s Suspect) {
		for function, count := range s.Rights {
			shortage[function] -= count
		}
	}
	for _, s := range suspects {
		if f.running[s.Node] {
			expect(s)
		}
	}
	for _, s := range slices.SortedFunc(slices.Values(suspects), func(a, b Suspect) int {
		return cmp.Or(cmp.Compare(relief(b), relief(a)), cmp.Compare(a.Node, b.Node))
	}) {
		quiet := f.silences[s.Node]
		if f.running[s.Node] || len(f.running) >= mostAtOnce || relief(s) == 0 {
			continue
		}
		action, reason := f.choose(s, reach)
		if !quiet.due(now, f.Patience, action) && !s.selling() {
			continue
		}
		if action != Spare {
			f.running[s.Node] = true
			expect(s)
		} else if reason == quiet.told {
			continue
		}
		quiet.told = reason
		decisions = append(decisions, Decision{s, action, reason})
	}
	return decisions
}

func (f *Fencer) track(began time.Duration, suspects []Suspect) {
	if f.running == nil {
		f.running = map[string]bool{}
	}
	silences := map[string]*silence{}
	for _, s := range suspects {
		quiet := f.silences[s.Node]
		if quiet == nil || quiet.incarnation != s.Incarnation {
			quiet = &silence{incarnation: s.Incarnation}
		}
		if quiet.probes == 0 {
			quiet.since = began
		}
		if quiet.probes++; s.selling() {
			quiet.probes = 0
		}
		silences[s.Node] = quiet
	}
	f.silences = silences
}

func (s Suspect) selling() bool {
	return s.Gateway == Answered || s.ReachedBy != "" || slices.Contains(s.Witnesses, Answered)
}

// choose does not take silence from afar as a sign of death: the node's site may
// be cut off, and selling. Only a neighbour's word, or the machine's own, will do,
// and only for a lead that is not itself the one cut off.
func (f *Fencer) choose(s Suspect, reach Reach) (_ Action, reason string) {
	seenDown := slices.Contains(s.Witnesses, Silent) || slices.Contains(s.Witnesses, Refused) || s.Peer == Refused && s.Gateway == Refused
	switch {
	case s.ReachedBy != "":
		return Spare, "it still answers " + s.ReachedBy
	case s.selling():
		return Spare, "it still answers buyers"
	case s.EtcdNeeds != "":
		return Spare, "etcd needs it: " + s.EtcdNeeds
	case seenDown && reach.most() && f.CanPowerOff:
		return PowerOff, ""
	case f.CanConfirm:
		return Confirm, ""
	case !reach.most():
		return Spare, "the lead reaches no more than half of the members, so it may be cut off itself"
	case len(s.Witnesses) > 0:
		return Spare, "no node of its site has seen its gateway answer, so it may be selling; open that port to them"
	}
	return Spare, "no node of its site answers, so the site may be cut off and selling"
}

// Done ends a command. If the node is still a suspect, it gets another later.
func (f *Fencer) Done(now time.Duration, node string) {
	delete(f.running, node)
	if quiet := f.silences[node]; quiet != nil {
		quiet.retryAt = now + retryAfter
	}
}

// Heard starts a node's silence again, for an answer that came between two rounds.
func (f *Fencer) Heard(node string) {
	if quiet := f.silences[node]; quiet != nil {
		quiet.probes = 0
	}
}

// Forget starts every silence again, for when probing stops.
func (f *Fencer) Forget() { f.silences = nil }

// Suspects names those of the last round, sorted.
func (f *Fencer) Suspects() []string { return slices.Sorted(maps.Keys(f.silences)) }
