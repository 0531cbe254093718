package affinity_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/lab/check"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/serve/dispatch"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/telemetry/purchase"
	"github.com/forktree/forktree/internal/telemetry/score"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var seed = flag.Uint64("seed", 1, "draws the order of the crossing's events, their nodes and the buyers' gateways")

const (
	crossingDeadline = 3 * time.Second
	// The crowd is several times what eight instances serve within the deadline, so a queue stands.
	crowd, eachEvent = 300, 60
)

// A purchase is a page, its script, an item and a stream.
var habit = purchase.Habit{Steps: 4, Think: 50 * time.Millisecond}

// A crossing is a sale with affinity and a waiting room, and all that its buyers saw.
type crossing struct {
	*trial.Trial
	t     *testing.T
	start time.Time

	mu      sync.Mutex // guards the rest
	tally   *purchase.Tally
	visits  [][]seen // each buyer's requests
	outages []spell  // in which some node was dead, frozen or drained
	splits  []spell
}

type seen struct {
	check.Attempt
	step    int
	waiting bool
}

type spell struct {
	from, to time.Time
	nodes    []string
}

func (s spell) meets(a check.Attempt) bool { return a.Sent.Before(s.to) && a.Ended.After(s.from) }

func TestAffinityAndTheWaitingRoomKeepTheirPromisesBesideEveryOtherFeature(t *testing.T) {
	cart, artifact := processtest.Cart(t, "node")
	c := &crossing{t: t, tally: purchase.NewTally(0, 1)}
	c.Trial = trial.Start(t, trial.Config{
		Config: local.Config{Sites: []int{2, 2}, Args: []string{"--room=3", "--client-header=Visitor"}},
		Functions: []trial.Function{
			{Name: "cart", Quota: 8, Module: artifact, Deadline: crossingDeadline, Unrecorded: true, Adjust: func(fn *manifest.Function) {
				fn.Runtime, fn.Server, fn.Sample, fn.Affinity = cart.Runtime, cart.Server, cart.Sample, cart.Affinity
				fn.Concurrency, fn.WaitingRoom, fn.Env["BUILD"] = 1, manifest.DefaultWaitingRoom, fn.Env["DATA_VERSION"]
			}},
			{Name: "urgent", Quota: 6, Adjust: func(fn *manifest.Function) { fn.Priority, fn.Min = 10, 0 }},
		},
	})
	c.Deploy("urgent")
	revision := c.Deploy("cart").Revision
	c.Scale(trial.Hold("cart", 8, c.Names()...))
	c.Scale(trial.Hold("cart", 0))

	random := rand.New(rand.NewPCG(*seed, 0))
	anyNode := func() string { return c.Nodes[random.IntN(len(c.Nodes))].Name }
	events := []struct {
		name string
		do   func()
	}{
		{"a release", func() { revision = c.Deploy("cart").Revision }},
		{"a split", func() { revision = c.split(revision) }},
		{"a drain", func() { c.outage(c.drain, anyNode()) }},
		{"a kill", func() { c.outage(func(node string) func() { return c.Kill(node) }, anyNode()) }},
		{"a pause", func() { c.outage(c.Pause, anyNode()) }},
		{"a higher priority", func() {
			c.Scale(trial.Hold("urgent", 6))
			c.sell()
			c.Scale(trial.Hold("urgent", 0))
		}},
		{"a rehearsal", c.rehearse},
		{"a new join token", func() {
			from := time.Now()
			c.ChangeJoinToken()
			c.sell()
			c.outages = append(c.outages, spell{from, time.Now(), c.Names()})
		}},
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })

	c.start = time.Now()
	open, closeSale := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	defer buyers.Wait()
	running, abandon := context.WithCancel(t.Context())
	defer abandon()
	for i := range crowd {
		buyers.Go(func() {
			own := rand.New(rand.NewPCG(*seed, uint64(i+1)))
			for open.Err() == nil && running.Err() == nil {
				c.buy(running, own)
			}
		})
	}
	for _, e := range events {
		c.sell()
		t.Logf("%5.1f s: %s", time.Since(c.start).Seconds(), e.name)
		e.do()
	}
	c.sell()
	closeSale()
	defer time.AfterFunc(3*time.Minute, abandon).Stop()
	buyers.Wait()
	c.judge()
}

// sell waits for some more purchases.
func (c *crossing) sell() {
	c.t.Helper()
	bought := func() int64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.tally.Bought
	}
	want := bought() + eachEvent
	clustertest.Eventually(c.t, func() error {
		if got := bought(); got < want {
			return fmt.Errorf("%d have bought, of %d awaited", got, want)
		}
		return nil
	})
}

func (c *crossing) outage(begin func(node string) (end func()), node string) {
	from := time.Now()
	end := begin(node)
	time.Sleep(crossingDeadline) // buyers at a frozen gateway buy nothing meanwhile
	end()
	c.sell()
	c.outages = append(c.outages, spell{from, time.Now(), []string{node}})
}

func (c *crossing) drain(node string) (resume func()) {
	clustertest.Eventually(c.t, func() error { return c.Client().Drain(c.t.Context(), node, time.Minute) })
	return func() { clustertest.Eventually(c.t, func() error { return c.Client().Resume(c.t.Context(), node) }) }
}

func (c *crossing) split(former int32) (next int32) {
	published := c.DeployShare("cart", 50)
	clustertest.Eventually(c.t, func() error {
		for _, node := range c.Nodes {
			if len(c.Status(node.Name).Functions["cart"].GetServes()) < 2 {
				return fmt.Errorf("%s does not serve both revisions", node.Name)
			}
		}
		return nil
	})
	from := time.Now()
	c.sell()
	c.sell()
	c.splits = append(c.splits, spell{from: from, to: time.Now()})
	c.SetTraffic("cart", map[int32]int32{former: 0, published.Revision: 100})
	return published.Revision
}

// rehearse sends buyers who queue behind the real ones.
func (c *crossing) rehearse() {
	cmd := exec.CommandContext(c.t.Context(), clustertest.Binary(c.t), strings.Fields("rehearse cart --to 10 --for 2s --queue --think 0s --deadline 20s --requests=-")...)
	cmd.Env = append(os.Environ(), "FORKTREE_HOME="+c.Home(), "FORKTREE_API=", "FORKTREE_API_TOKEN=")
	cmd.Stdin = strings.NewReader(`{"path": "/"} {"path": "/add?buyer={{id}}"}`)
	if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "Refused once in: 0.") {
		c.t.Errorf("the rehearsal ended with %v:\n%s", err, said)
	}
}

// buy makes one purchase, through any gateway at each step. The buyer never gives up on an error, so that a lost place would show.
func (c *crossing) buy(ctx context.Context, random *rand.Rand) {
	c.mu.Lock()
	b, name := c.tally.Arrive(time.Since(c.start)), random.Uint64()
	c.mu.Unlock()
	var visit []seen
	for script, next := "", time.Duration(0); b.Step < habit.Steps && poll.Sleep(ctx, time.Until(c.start.Add(next))); {
		uri := []string{"/", script, fmt.Sprintf("/add?buyer=%d&ms=100", name), "/stream"}[b.Step]
		a, header, body := trial.Ask("cart", c.Nodes[random.IntN(len(c.Nodes))], uri, fmt.Sprintf("Visitor: %d\r\nCookie: %s\r\n", name, b.Cookie()))
		reply := purchase.Reply{
			Outcome: score.Failed, Instance: a.Instance, Waiting: header.Get("Forktree-Room") == "waiting",
			RetryAfter: header.Get("Retry-After"), SetCookie: header.Values("Set-Cookie"),
		}
		switch {
		case a.Status == http.StatusTooManyRequests:
			reply.Outcome = score.Refused
		case a.Instance != "" && !a.Aborted: // judge looks at a script that was not found
			reply.Outcome = score.Good
		}
		if a.Instance != "" && b.Step == 0 {
			script = string(body)
		}
		a.Unfinished = a.Instance != "" && uri == "/stream" && string(body) != "head tail"
		if control := header.Get("Cache-Control"); len(reply.SetCookie) > 0 && !strings.HasPrefix(control, "private") && control != "no-store" {
			c.t.Errorf("a shared cache may keep an answer with a cookie: %v", header)
		}
		c.Record(a)
		visit = append(visit, seen{a, b.Step, reply.Waiting})
		c.mu.Lock()
		next, _ = b.Take(time.Since(c.start), reply, habit, c.tally)
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.Leave(time.Since(c.start), b, habit)
	c.visits = append(c.visits, visit)
}

func (c *crossing) judge() {
	t, r := c.t, c.tally.Score(habit, nil)
	t.Logf("%+v; %.2f%% in order; the median wait was %.1f s", r.Counts, r.InOrderPct, r.WaitP50S)
	if r.Bought != r.Buyers || r.Waited < r.Buyers/4 || r.InOrderPct < 95 {
		t.Error("all should have bought, many after a wait, and 95% in order")
	}
	lastAsked := map[string]time.Time{} // of the requests that each instance answered
	for _, a := range slices.Concat(c.visits...) {
		if a.Sent.After(lastAsked[a.Instance]) {
			lastAsked[a.Instance] = a.Sent
		}
	}
	for _, visit := range c.visits {
		var last seen // that the function answered
		for _, a := range visit {
			if last.Instance != "" {
				if flaw := c.flaw(last, a, lastAsked[last.Instance]); flaw != "" {
					t.Errorf("%5.1f s: after %s had answered step %d, %s %s: status %d from %q after %v",
						a.Sent.Sub(c.start).Seconds(), last.Instance, last.step, a.Node, flaw, a.Status, cmp.Or(a.Instance, a.Code), a.Ended.Sub(a.Sent))
				}
			}
			if a.Instance != "" && (a.step != 1 || a.Status != http.StatusOK) { // an immutable script binds nobody
				last = a
			}
		}
	}
}

// flaw judges the request of a buyer who is in. The buyer's instance answered some request that was sent at servedUntil.
func (c *crossing) flaw(last, a seen, servedUntil time.Time) string {
	struck := func(nodes ...string) bool {
		return slices.ContainsFunc(c.outages, func(s spell) bool {
			return s.meets(a.Attempt) && slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(s.nodes, node) })
		})
	}
	inSplit := slices.ContainsFunc(c.splits, func(s spell) bool { return last.Sent.After(s.from) && a.Ended.Before(s.to) })
	switch {
	case a.waiting:
		return "sent the buyer back to wait"
	case a.Instance == "" && !struck(c.Names()...):
		return "failed or refused the buyer, with no fault to explain it"
	case a.Instance == "" || a.Instance == last.Instance && a.Status == http.StatusOK:
		return ""
	case inSplit && (a.Snapshot != last.Snapshot || a.Status != http.StatusOK):
		return "changed the revision in a split"
	case a.Instance != last.Instance && servedUntil.After(a.Ended) && a.Ended.Sub(a.Sent) < crossingDeadline/3 && !struck(a.Node, dispatch.NodeOf(last.Instance)):
		return "moved the buyer early, from an instance that went on serving"
	}
	return ""
}
