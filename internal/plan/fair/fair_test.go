package fair

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/datadriven"

	"github.com/forktree/forktree/internal/plan/pool"
)

const ms, deadline = time.Millisecond, 250 * time.Millisecond

// A source is one line of a scenario's traffic.
type source struct {
	name, as                 string
	connections, every, cost int
	crowd                    bool

	dueAt                       []time.Duration // of its idle connections
	asked, overShare, unserved  int
	instanceTime, longestWaited time.Duration
}

type job struct {
	*Request
	from             *source
	joinedAt, endsAt time.Duration
}

// A node has a queue that refuses what could not start in two thirds of the deadline.
type node struct {
	shares         Shares
	sizer          pool.Sizer
	now            time.Duration
	lanes          int
	queue, running []job
}

func (n *node) wait() time.Duration {
	state := pool.State{Ready: n.lanes, Idle: n.lanes - len(n.running), Queued: len(n.queue), Long: n.shares.Long()}
	if len(n.queue) > 0 {
		state.Oldest = n.now - n.queue[0].joinedAt
	}
	return n.sizer.Wait(state)
}

// again frees a connection. One that was refused rests a little.
func (n *node) again(s *source, refusals *int) {
	at := n.now
	if refusals != nil {
		*refusals, at = *refusals+1, at+time.Duration(5+*refusals%11)*ms
	}
	if s.connections > 0 {
		s.dueAt = append(s.dueAt, at)
	}
}

func (n *node) ask(s *source) {
	hash := fnv.New64()
	if fmt.Fprint(hash, cmp.Or(s.as, s.name)); s.crowd {
		fmt.Fprint(hash, n.now)
	}
	client, wait := Client(hash.Sum64()), n.wait()
	switch s.asked++; {
	case !n.shares.Admits(n.now, client, Queue{wait % pool.Never, n.lanes}):
		n.again(s, &s.overShare)
	case wait > deadline*2/3:
		n.again(s, &s.unserved)
	case n.shares.Holds(n.now, client, n.lanes):
		s.asked, s.dueAt = s.asked-1, append(s.dueAt, n.now+ms)
	default:
		if r := n.shares.Join(n.now, client, n.lanes); r == nil {
			n.again(s, &s.overShare)
		} else {
			n.queue = append(n.queue, job{r, s, n.now, 0})
			n.dispatch()
		}
	}
}

func (n *node) dispatch() {
	for ; len(n.queue) > 0; n.queue = n.queue[1:] {
		j := n.queue[0]
		refusals := &j.from.unserved
		if n.now-j.joinedAt < deadline*7/8 {
			if len(n.running) == n.lanes {
				return
			}
			if refusals = &j.from.overShare; n.shares.Start(n.now, j.Request, n.lanes) {
				j.from.longestWaited = max(j.from.longestWaited, n.now-j.joinedAt)
				j.joinedAt, j.endsAt = n.now, n.now+time.Duration(j.from.cost)*ms
				n.running = append(n.running, j)
				continue
			}
		}
		n.shares.Leave(n.now, j.Request, 0)
		n.again(j.from, refusals)
	}
}

func (n *node) step(sources []*source) {
	n.now += ms
	n.running = slices.DeleteFunc(n.running, func(j job) bool {
		if j.from.instanceTime += ms; j.endsAt <= n.now {
			n.shares.Leave(n.now, j.Request, n.now-j.joinedAt)
			if n.again(j.from, nil); !j.Long {
				n.sizer.Served(n.now-j.joinedAt, true)
			}
		}
		return j.endsAt <= n.now
	})
	n.dispatch()
	for i := range sources {
		s := sources[(i+int(n.now/ms))%len(sources)]
		due := len(s.dueAt)
		s.dueAt = slices.DeleteFunc(s.dueAt, func(at time.Duration) bool { return at <= n.now })
		if due -= len(s.dueAt); s.every > 0 && int(n.now/ms)%s.every == 0 {
			due++
		}
		for range due {
			n.ask(s)
		}
	}
}

// TestScenarios runs the scripts in testdata. Pass -rewrite to accept new output.
//
//	node lanes=N   starts afresh.
//	start name=S cost=MS [connections=N] [every=MS] [crowd] [as=S]
//	        adds a client that keeps connections busy, or that asks at a steady rate.
//	        In a crowd, every request is another client's. With as, all are that client's.
//	change name=S cost=MS
//	run ms=N       lets time pass, and prints what each client got meanwhile.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var n node
		var sources []*source
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			s := &source{crowd: d.HasArg("crowd")}
			var span int
			for name, value := range map[string]any{"name": &s.name, "as": &s.as, "cost": &s.cost, "connections": &s.connections, "every": &s.every, "ms": &span} {
				d.MaybeScanArgs(t, name, value)
			}
			switch d.Cmd {
			case "node":
				n, sources = node{shares: Shares{Deadline: deadline}, now: time.Hour}, nil
				d.ScanArgs(t, "lanes", &n.lanes)
			case "start":
				s.dueAt, sources = make([]time.Duration, s.connections), append(sources, s)
			case "change":
				sources[slices.IndexFunc(sources, func(other *source) bool { return other.name == s.name })].cost = s.cost
			case "run":
				for range span {
					n.step(sources)
				}
				for _, s := range sources {
					fmt.Fprintf(&out, "%s: %.1f lanes, waited up to %v; of %d, %d over its share and %d unserved\n",
						s.name, float64(s.instanceTime/ms)/float64(span), s.longestWaited, s.asked, s.overShare, s.unserved)
					s.asked, s.overShare, s.unserved, s.instanceTime, s.longestWaited = 0, 0, 0, 0, 0
				}
			default:
				d.Fatalf(t, "unknown command %q", d.Cmd)
			}
			return out.String()
		})
	})
}

func TestAMillionClientsTakeNoMoreMemoryAndHideNoBot(t *testing.T) {
	s, now := Shares{Deadline: deadline}, time.Hour
	run := func(client Client, took time.Duration) {
		s.Admits(now, client, Queue{Lanes: 4})
		r := s.Join(now, client, 4)
		s.Start(now, r, 4)
		s.Leave(now, r, took)
	}
	const bot = 1 << 40
	run(bot, time.Second)
	for client := range Client(1_000_000) {
		now += 5 * time.Microsecond
		run(client, 3*ms)
	}
	if a := s.accounts.find(bot); a == nil || a.cost != time.Second {
		t.Errorf("the bot's account is %+v", a)
	}
	if size := unsafe.Sizeof(*s.accounts.sets) + sets*unsafe.Sizeof(*s.accounts.sets[0]); size > 100<<10 || len(s.long.running) > 0 {
		t.Errorf("the table takes %d bytes, and %d requests are still listed", size, len(s.long.running))
	}
}

func BenchmarkRequestWithoutOverload(b *testing.B) {
	s := Shares{Deadline: deadline}
	for now := time.Hour; b.Loop(); now += 1001 * time.Microsecond {
		client := Client(now / time.Microsecond)
		s.Admits(now, client, Queue{Lanes: 4})
		r := s.Join(now, client, 4)
		s.Start(now, r, 4)
		s.Leave(now, r, 3*ms)
	}
}
