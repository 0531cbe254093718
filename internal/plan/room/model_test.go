package room

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// The model drives real Rooms, one for each node, with buyers who obey what they are told and messages that take time.
// It leaves out routing, scaling and elections: each connected part of the fleet is one queue with a fixed rate, which
// refuses what would wait over a fifth of the deadline, and its first live nodes plan and lead.

const (
	tick      = 10 * time.Millisecond
	modelIdle = 5 * time.Minute
	epoch     = 1_800_000_000 * time.Second
)

type sale struct {
	seed             uint64
	sites, nodes     int // nodes in each site
	capacity         float64
	growing          bool    // the function is below its quota
	callee           float64 // the requests a second that a callee serves, if there is one
	buyers           int
	over             time.Duration // they come evenly
	steps            int
	think            time.Duration
	leave            float64 // the share of buyers who never come back after their first answer
	period, deadline time.Duration
	rules            Rules
	events           map[time.Duration]func(*model)
}

type buyer struct {
	badge          Badge
	site           int32
	step           int8
	held, thrown   bool
	heldAt         int32 // the node
	came, admitted time.Duration
	refusedAt      time.Duration
}

type letter struct {
	from, to int
	link     Link
	word     Word
}

type model struct {
	sale
	now     time.Duration
	random  *rand.Rand
	rooms   []*Room // nil while a node is down
	names   []string
	part    []int // by site
	deaf    bool  // planners pass on nothing
	queues  [2]struct{ own, callee float64 }
	all     []buyer
	wheel   [][]int32
	mail    map[time.Duration][]letter
	pending int

	polls, served, lateCalls int
	active, mostActive       int
	offered                  float64 // what could have been served while buyers waited
	servedWhileWaiting       int
	everClosed               bool
}

func (s sale) run() *model {
	s.period, s.deadline = cmp.Or(s.period, 50*time.Millisecond), cmp.Or(s.deadline, time.Second)
	m := &model{sale: s, now: time.Second, random: rand.New(rand.NewPCG(s.seed, 1)), part: make([]int, s.sites), mail: map[time.Duration][]letter{}}
	m.rules.Nodes, m.rules.Idle, m.rules.Capacity = s.sites*s.nodes, cmp.Or(s.rules.Idle, modelIdle), s.capacity
	m.rules.AtMost = !s.growing
	m.wheel, m.all, m.pending = make([][]int32, 4096), make([]buyer, s.buyers), s.buyers
	for i := range s.sites * s.nodes {
		m.rooms, m.names = append(m.rooms, nil), append(m.names, fmt.Sprint(i))
		m.start(i)
	}
	const begin = 3 * time.Second
	for next := 0; m.pending > 0 && m.now < 2*time.Hour; m.now += tick {
		if do := m.events[m.now-begin]; do != nil {
			do(m)
		}
		for ; next < s.buyers && begin+time.Duration(float64(s.over)*float64(next)/float64(s.buyers)) <= m.now; next++ {
			site := min(m.random.IntN(s.sites), m.random.IntN(s.sites)) // the first is the busiest
			m.all[next] = buyer{came: m.now, site: int32(site)}
			m.after(0, int32(next))
		}
		m.plan()
		m.serve()
	}
	return m
}

func (m *model) start(node int) {
	m.rooms[node] = New(rand.New(rand.NewPCG(m.random.Uint64(), 1)))
	m.rooms[node].SetRules(m.now, epoch+m.now, m.rules)
}

func (m *model) kill(site int) { clear(m.rooms[site*m.nodes:][:m.nodes]) }

func (m *model) revive(site int) {
	for i := range m.nodes {
		m.start(site*m.nodes + i)
	}
}

func (m *model) lives(site int) bool { return m.rooms[site*m.nodes] != nil }

func (m *model) after(wait time.Duration, who int32) {
	slot := &m.wheel[(m.now+wait)/tick%time.Duration(len(m.wheel))]
	*slot = append(*slot, who)
}

func (m *model) plan() {
	for _, l := range m.mail[m.now] {
		if r := m.rooms[l.to]; r != nil && !m.deaf {
			r.Hear(m.now, m.names[l.from], l.link, &l.word)
		}
	}
	delete(m.mail, m.now)
	send := func(from, to int, link Link, delay time.Duration) {
		m.mail[m.now+delay] = append(m.mail[m.now+delay], letter{from, to, link, m.rooms[from].Tell(m.now, link)})
	}
	for site := range m.sites {
		lead := 0
		for lead < site && (!m.lives(lead) || m.part[lead] != m.part[site]) {
			lead++
		}
		planner, phase := site*m.nodes, m.now%m.period
		if !m.lives(site) {
			continue
		}
		for node := planner; node < planner+m.nodes; node++ {
			if phase == time.Duration(node)*tick%m.period {
				send(node, planner, NodeToPlanner, tick)
				send(planner, node, PlannerToNode, tick)
			}
		}
		if phase == time.Duration(site)*tick%m.period && !m.deaf {
			send(planner, lead*m.nodes, PlannerToLead, 3*tick)
		}
		if phase == 0 && !m.deaf {
			send(lead*m.nodes, planner, LeadToPlanner, 3*tick)
		}
	}
}

// rateOf is the requests a second that a part's live sites serve.
func (m *model) rateOf(part int) (rate float64) {
	for site := range m.sites {
		if m.lives(site) && m.part[site] == part {
			rate += m.capacity / float64(m.sites)
		}
	}
	return rate
}

func (m *model) serve() {
	rates := [2]float64{m.rateOf(0), m.rateOf(1)}
	for part := range m.queues {
		q := &m.queues[part]
		q.own, q.callee = max(0, q.own-rates[part]*tick.Seconds()), max(0, q.callee-m.callee*tick.Seconds())
	}
	slot := &m.wheel[m.now/tick%time.Duration(len(m.wheel))]
	due, before := *slot, m.served
	*slot = nil
	m.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	for _, who := range due {
		m.request(who, rates)
	}
	if at := slices.IndexFunc(m.rooms, func(r *Room) bool { return r != nil }); at >= 0 {
		r := m.rooms[at]
		m.everClosed = m.everClosed || r.state.Closed
		if r.state.Closed && r.untilOpening(m.now) == 0 {
			m.offered += min(rates[0]+rates[1], cmp.Or(m.callee, m.capacity)) * tick.Seconds()
			m.servedWhileWaiting += m.served - before
		}
	}
}

// take reports whether the function has room for a request, which then makes its call.
func (m *model) take(r *Room, part int, rate float64) bool {
	q := &m.queues[part]
	if q.own > rate*m.deadline.Seconds()/5 || q.callee > rate/10 { // a call that waits holds one of its caller's lanes
		return false
	}
	if q.own++; m.callee > 0 {
		r.CountCalls(1, int64(btoi(q.callee > m.callee*m.deadline.Seconds()/8)))
		m.lateCalls += btoi(q.callee > m.callee*m.deadline.Seconds()/2)
		q.callee++
	}
	m.served++
	return true
}

func (m *model) request(who int32, rates [2]float64) {
	b := &m.all[who]
	for tries := 0; !m.lives(int(b.site)); tries++ {
		if b.site, b.held = int32(m.random.IntN(m.sites)), false; tries == 100 {
			m.after(time.Second, who)
			return
		}
	}
	node, part := int(b.site)*m.nodes+m.random.IntN(m.nodes), m.part[b.site]
	v, badge := Verdict{Action: Enter}, b.badge
	if b.held {
		node = int(b.heldAt)
	}
	r := m.rooms[node]
	if !b.held {
		v = r.Meet(m.now, &badge, Home(who), false)
	}
	if v.Action == Knock {
		if m.take(r, part, rates[part]) {
			r.Admit(m.now, &badge)
			m.active++
			b.badge, b.admitted, m.mostActive = badge, m.now, max(m.mostActive, m.active)
			m.next(who, r)
			return
		}
		r.Unused()
		v = r.TurnAway(m.now, &badge)
	}
	if v.Give {
		b.badge = badge
	}
	if v.Action == Wait {
		m.polls++
		if b.thrown = b.thrown || b.step > 0; m.now == b.came && m.random.Float64() < m.leave {
			m.pending--
			return
		}
		m.after(v.Delay+v.Sleep+time.Duration(m.random.IntN(4))*tick, who)
		return
	}
	served := m.take(r, part, rates[part])
	if !served && !b.held {
		b.held, b.heldAt, b.refusedAt = true, int32(node), m.now
		r.Hold()
	}
	if !served && m.now < b.refusedAt+10*time.Second {
		m.after(5*tick, who)
		return
	}
	if b.held {
		b.held = false
		r.Release()
	}
	if served {
		m.next(who, r)
		return
	}
	b.thrown = true
	m.after(time.Second, who)
}

func (m *model) next(who int32, r *Room) {
	b := &m.all[who]
	if b.step++; int(b.step) < m.steps {
		m.after(m.think/2+time.Duration(m.random.Int64N(int64(m.think)+1))+tick, who)
		return
	}
	r.Leave(m.now, &b.badge)
	m.pending--
	m.active--
}

type outcome struct {
	inOrder, thrownOut, used, pollsEach float64
	took                                time.Duration
}

func (o outcome) String() string {
	return fmt.Sprintf("%.3f%% in order, %.3f%% thrown out, %.1f%% of the capacity used, %.1f polls each, %v in all",
		100*o.inOrder, 100*o.thrownOut, 100*o.used, o.pollsEach, o.took.Round(time.Second))
}

// outcome judges the order by a sample of the pairs who came over a second apart.
func (m *model) outcome() outcome {
	var pairs, right, thrown float64
	for range 200_000 {
		a, b := &m.all[m.random.IntN(len(m.all))], &m.all[m.random.IntN(len(m.all))]
		if a.admitted > 0 && b.admitted > 0 && a.came+time.Second < b.came {
			pairs, right = pairs+1, right+float64(btoi(a.admitted <= b.admitted))
		}
	}
	for i := range m.all {
		thrown += float64(btoi(m.all[i].thrown))
	}
	n := float64(len(m.all))
	return outcome{right / pairs, thrown / n, float64(m.servedWhileWaiting) / m.offered, float64(m.polls) / n, m.now}
}
