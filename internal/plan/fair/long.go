package fair

import "time"

const (
	// A request is long if it takes longShare of the deadline, and longFactor times a typical one.
	longShare, longFactor = 1.0 / 6, 4
	// A client with no cost yet that has asked this often within about a deadline is no buyer trying again.
	insistent = 2.5
	// A client with no cost yet gets one lane in firstOneIn at once, and one at least.
	firstOneIn = 8
	// headroom multiplies the lanes that short requests ask for, to let them grow.
	headroom = 1.5
	// A client that asks for fewer than modestLanes is left all of that. The others
	// together are left half of the node at most.
	modestLanes = 0.5
	// A node with no lane to spare still gives long requests one part in spareOneIn
	// of a lane's time. Otherwise a client that was taken for long could never show better.
	spareOneIn = 32
	// A short request repays this many times its length, and a long one adds lessonLasts times its own.
	// So a client is long if it spends over a fifth of its instance time in long requests.
	repays = 2
)

// longRequests is the state of the rule that keeps lanes for short requests.
type longRequests struct {
	running []*Request // all, in the order of their starts
	count   int        // those that have joined and are marked Long

	typical        time.Duration // of clients' first requests, so that no client counts for much
	modest, greedy gauge         // the instance time that short requests ask for, by their clients' kind
	short, refused sighting      // the last short request, and the last long one that found no lane
	companyUntil   time.Duration // until then, short requests are believed to come from several clients

	lately, latelyUntil time.Duration // what the last long request took, and when that is forgotten
	endedAt             time.Duration // of the last that was marked
}

// A sighting is the last request of some kind, until it is forgotten.
type sighting struct {
	client Client
	until  time.Duration
}

func (s sighting) ofAnother(now time.Duration, than Client) bool {
	return now < s.until && s.client != than
}

// Long is how many lanes are taken, or spoken for, by long requests.
func (s *Shares) Long() int { return s.long.count }

func (s *Shares) isLong(cost time.Duration) bool {
	return cost > max(s.ofDeadline(longShare), longFactor*s.long.typical)
}

// expected is what the client's next request will take.
func (s *Shares) expected(now time.Duration, a *account) time.Duration {
	cost := a.cost
	switch {
	case cost == 0 && now < s.long.latelyUntil && s.read(now, a.asked) > insistent:
		// Or each address of an attack would hold the node once, to be measured.
		cost = s.long.lately
	case cost == 0, now >= a.keepUntil && s.isLong(cost):
		cost = s.long.typical
	}
	if a.owedUntil > now+memory {
		cost = max(cost, s.long.lately)
	}
	return max(cost, a.overdue)
}

// owe counts time against a client, which is taken for long while it owes more than memory. A mean
// cost goes by the number of requests, so a few long ones can hide among many quick ones. This goes by their time.
// The debt runs off with the clock, and what is not yet counted is room for a few stalls of the machine.
func (a *account) owe(now, more time.Duration) {
	a.owedUntil = min(max(a.owedUntil, now)+more, now+2*memory)
}

func (s *Shares) learnCost(now time.Duration, a *account, took time.Duration) {
	if a.cost == 0 {
		a.cost = took
		s.long.typical += (min(took, 2*s.long.typical+time.Millisecond) - s.long.typical) / 16
	}
	if !s.isLong(took) {
		a.owe(now, -repays*took)
	} else if !s.isLong(a.cost) { // the mean did not foretell it
		a.owe(now, lessonLasts*took)
	}
	// It rises more slowly than it falls, or a few stalls of the machine would make it long.
	a.cost += min((min(took, 8*a.cost)-a.cost)/4, (took-a.cost)/2)
	a.keep(now, lessonLasts*took)
	if s.isLong(took) {
		s.sawLong(now, took)
	}
}

// sawShort counts what is asked for and not what is served, which is least when long
// requests are most in the way.
func (s *Shares) sawShort(now time.Duration, client Client, a *account, cost time.Duration, lanes int) {
	// A lane that is kept free is a large part of a small node. So each short request keeps
	// it only for as long as costs the node one deadline's work.
	if s.long.short.ofAnother(now, client) {
		s.long.companyUntil = s.long.short.until
	}
	if a.cost > 0 || s.read(now, a.asked) <= insistent {
		s.long.short = sighting{client, min(max(s.long.short.until, now)+time.Duration(lanes)*s.Deadline, now+memory)}
	}
	if s.lanes(now, a.asked)*float64(cost) < modestLanes {
		s.add(now, &s.long.modest, float64(cost))
	} else {
		s.add(now, &s.long.greedy, float64(cost))
	}
}

func (s *Shares) sawLong(now, took time.Duration) {
	s.long.lately, s.long.latelyUntil = took, now+min(lessonLasts*took, memory)
}

// Holds reports whether a request should wait before it joins, and then be routed again.
// A client with no cost yet starts slowly: beyond its first few, its requests wait until
// one has ended or turned out long. That is not worth the delay if typical ones are slow.
func (s *Shares) Holds(now time.Duration, client Client, lanes int) bool {
	a := s.accounts.find(client)
	if a == nil || a.cost > 0 || int(a.open) < max(1, lanes/firstOneIn) ||
		now >= s.long.companyUntil || longFactor*s.long.typical > s.ofDeadline(longShare) {
		return false
	}
	if a.firstAt == 0 || !s.isLong(now-a.firstAt) {
		return true
	}
	s.markOverdue(now)
	return false
}

// restrains reports whether the client's long requests must leave lanes free. Those of a
// new client that has sent several must do so at once: overload would show too late.
func (s *Shares) restrains(now time.Duration, a *account) bool {
	return now < s.overloadedUntil || a.cost == 0 && a.overdue > 0
}

// markOverdue finds the requests that have turned out long while they run.
func (s *Shares) markOverdue(now time.Duration) {
	for _, r := range s.long.running {
		if !s.isLong(now - r.since) {
			return
		}
		a := s.accounts.claim(now, r.client)
		a.overdue = max(a.overdue, now-r.since)
		s.sawLong(now, a.overdue)
		if !r.Long && s.long.short.ofAnother(now, r.client) {
			s.mark(r, a)
		}
	}
}

func (s *Shares) mark(r *Request, a *account) {
	r.Long, a.long, s.long.count = true, a.long+1, s.long.count+1
}

// classify marks a request as long if that matters now, and reports whether it may go on.
func (s *Shares) classify(now time.Duration, r *Request, a *account, lanes int) bool {
	if !s.restrains(now, a) || !s.long.short.ofAnother(now, r.client) {
		return true
	}
	cost := s.expected(now, a)
	if !s.isLong(cost) {
		return true
	}
	if !s.hasLane(now, r.client, a, cost, lanes) {
		return false
	}
	s.mark(r, a)
	return true
}

// hasLane reports whether there is a lane for one more long request. A client gets
// fewer the fewer are left, so that those who ask for many end up with the same.
func (s *Shares) hasLane(now time.Duration, client Client, a *account, cost time.Duration, lanes int) bool {
	needed := headroom*s.lanes(now, s.long.modest) + min(headroom*s.lanes(now, s.long.greedy), float64(lanes)/2)
	free := lanes - int(needed) - 1 - s.long.count
	own := int(a.long)
	if now < a.yieldUntil && s.long.refused.ofAnother(now, client) { // or whoever asks again at once would keep its lane for ever
		own += 2
	}
	if lanes == 0 || own < 2*free || s.long.count == 0 && now >= s.long.endedAt+spareOneIn*cost {
		return true
	}
	// A refusal teaches nothing new, so the cost is believed for as long as the
	// client asks for a whole lane or more.
	a.keep(now, cost)
	s.stayOverloaded(now, cost) // or the refusals would hide it
	if now >= a.yieldUntil {
		s.long.refused = sighting{client, now + s.Deadline}
	}
	return false
}
