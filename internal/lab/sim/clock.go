package sim

import "time"

// A task is something that happens at a set time. The frequent ones are
// pointers to long-lived values, which spares a closure for each.
type task interface{ run() }

type taskFunc func()

func (f taskFunc) run() { f() }

type appointment struct {
	at    time.Duration
	order uint64 // breaks ties: first made, first kept
	owner *node  // nil for what happens outside any node's process
	task  task
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// A clock is simulated time, and everything that is due on it. A task that a
// node owns waits while the node is paused, and is dropped if it has died.
type clock struct {
	now   time.Duration
	made  uint64
	queue []appointment // a heap with heapWidth children to a parent
}

const heapWidth = 4

func (c *clock) after(d time.Duration, f func()) { c.schedule(c.now+d, nil, taskFunc(f)) }

// every calls f at each period from now until it returns false.
func (c *clock) every(period time.Duration, owner *node, f func() bool) {
	var again taskFunc
	again = func() {
		if f() {
			c.schedule(c.now+period, owner, again)
		}
	}
	c.schedule(c.now+period, owner, again)
}

func (c *clock) schedule(at time.Duration, owner *node, t task) {
	c.made++
	a := appointment{max(at, c.now), c.made, owner, t}
	c.queue = append(c.queue, a)
	i := len(c.queue) - 1
	for i > 0 && a.before(&c.queue[(i-1)/heapWidth]) {
		c.queue[i] = c.queue[(i-1)/heapWidth]
		i = (i - 1) / heapWidth
	}
	c.queue[i] = a
}

// advance runs everything that is due up to the given time.
func (c *clock) advance(to time.Duration) {
	for len(c.queue) > 0 && c.queue[0].at <= to {
		a := c.pop()
		c.now = max(c.now, a.at)
		switch n := a.owner; {
		case n == nil || !n.dead && !n.paused:
			a.task.run()
		case !n.dead:
			n.postponed = append(n.postponed, a.task)
		}
	}
	c.now = max(c.now, to)
}

func (c *clock) pop() appointment {
	size := len(c.queue) - 1
	first, last := c.queue[0], c.queue[size]
	c.queue[size] = appointment{}
	c.queue = c.queue[:size]
	q, i := c.queue, 0
	for child := 1; child < size; child = i*heapWidth + 1 {
		least := child
		for j := child + 1; j < min(child+heapWidth, size); j++ {
			if q[j].before(&q[least]) {
				least = j
			}
		}
		if !q[least].before(&last) {
			break
		}
		q[i], i = q[least], least
	}
	if size > 0 {
		q[i] = last
	}
	return first
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
