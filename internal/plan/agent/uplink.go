package agent

import (
	"slices"
	"time"

	"github.com/forktree/forktree/internal/plan"
	"github.com/forktree/forktree/internal/plan/follow"
	"github.com/forktree/forktree/internal/plan/tuning"
)

// An uplink is a member's tie to its planner, or a planner's to the lead. When
// the link to the leader is cut, and another node still reaches both ends, the
// messages go through that node. So all who are connected at all have one leader.
type uplink struct {
	*follow.Follower
	agent  *Agent
	role   plan.Role
	relays []string // the nodes that may be asked to pass messages on, best first
	tried  int      // of them, since the leader was last heard

	way      sender        // to the leader that was last heard
	directAt time.Duration // when the direct link is next tried, if that way has relays
}

// via is the nodes between this one and its leader. Usually there are none.
func (u *uplink) via() []string {
	if u.way.node != u.Leader() {
		return nil
	}
	return u.way.via
}

func (u *uplink) setCandidates(candidates, relays []string) {
	u.SetCandidates(candidates[:slices.Index(candidates, u.agent.self)+1])
	u.relays = relays
}

// advance sends the probes that are due, and reports whether the leader has changed.
func (u *uplink) advance(now time.Duration) (changed bool) {
	if now < u.Due() {
		return false
	}
	before := u.Leader()
	preferred, successors := u.Advance(now)
	for _, node := range slices.Concat(preferred, successors) {
		u.probe(now, node)
	}
	if backoff := u.Backoff(now); backoff > 1 && u.agent.random.IntN(backoff) > 0 {
		preferred = nil // a probe through another node costs twice as much, and helps only if a link is cut
	}
	for _, node := range preferred {
		if node != before {
			u.probeThrough(now, u.agent.random.IntN(len(u.relays)), node)
			continue
		}
		for sent, last := 0, u.tried+len(u.relays); sent < tuning.RelayProbes && u.tried < last; u.tried++ {
			sent += btoi(u.probeThrough(now, u.tried, node))
		}
	}
	return u.Leader() != before
}

func (u *uplink) probe(now time.Duration, node string, via ...string) {
	u.agent.send(now, node, &plan.Message{Probe: &plan.Probe{For: u.role, Catalog: u.agent.lag.own}}, via...)
}

func (u *uplink) probeThrough(now time.Duration, index int, node string) (sent bool) {
	relay := u.relays[index%len(u.relays)]
	if sent = relay != u.agent.self && relay != node; sent {
		u.probe(now, node, relay)
	}
	return sent
}

// hear takes a message that promises another within next. It reports whether the
// sender is the leader, and whether it has only now become so, or been found again.
func (u *uplink) hear(now time.Duration, from sender, next time.Duration) (leader, anew bool) {
	anew = from.node != u.Leader() || u.Searching()
	if !u.Heard(now, from.node, next) {
		return false, false
	}
	if u.tried = 0; anew || len(from.via) == 0 {
		u.way = from
	}
	return true, anew
}

// report sends the leader a message.
func (u *uplink) report(now time.Duration, m *plan.Message) {
	u.agent.send(now, u.Leader(), m, u.via()...)
	if len(u.via()) > 0 && now >= u.directAt {
		u.directAt = now + tuning.IdlePeriod
		u.probe(now, u.Leader())
	}
}

// A sender is the node that a message came from, and the way back to it.
type sender struct {
	node string
	via  []string
}

// relay passes a message on, or takes it if it has arrived. One for this node's
// own leader goes the way that this node's own messages do. A member cannot know whether
// it reaches the lead, so a probe for that also goes by way of its planner.
func (a *Agent) relay(now time.Duration, from string, r *plan.Relayed) {
	back := append([]string{from}, r.Back...)
	switch last := len(back) - 1; {
	case r.Message == nil || last > tuning.MaxRelays || slices.Contains(back, a.self):
	case len(r.Ahead) == 0:
		a.receive(now, sender{back[last], back[:last]}, r.Message)
	default:
		ahead := r.Ahead
		for _, u := range a.uplinks() {
			if len(ahead) == 1 && ahead[0] == u.Leader() {
				ahead = append(slices.Clone(u.via()), ahead[0])
			}
		}
		a.passOn(back, ahead, r.Message)
		probe, planner := r.Message.Probe, a.Planner()
		seeksLead := probe != nil && probe.For == plan.Lead && !probe.Answer && last == 0 && len(r.Ahead) == 1
		if seeksLead && planner != a.self && planner != from && planner != r.Ahead[0] {
			a.passOn(back, slices.Concat(a.member.uplink.via(), []string{planner}, r.Ahead), r.Message)
		}
	}
}

func (a *Agent) passOn(back, ahead []string, m *plan.Message) {
	if a.fleet.Has(ahead[0]) && ahead[0] != a.self {
		a.out.Send = append(a.out.Send, Envelope{ahead[0], &plan.Message{Relayed: &plan.Relayed{Back: back, Ahead: ahead[1:], Message: m}}})
	}
}

func (a *Agent) uplinks() []*uplink {
	if a.planner == nil {
		return []*uplink{&a.member.uplink}
	}
	return []*uplink{&a.member.uplink, &a.planner.uplink}
}
