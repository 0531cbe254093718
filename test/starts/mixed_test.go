package starts

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/sys/poll"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

var order = flag.Uint64("order", 1, "seeds the order of an operator's steps")

// An operator gives commands to a shop, and keeps what they have promised about its answers.
type operator struct {
	*shop
	main       string // the code with most of the traffic
	codes, key int    // counts of those made so far

	mu       sync.Mutex // guards the rest
	mayServe []string   // codes, in the order in which they were given traffic
	first    int        // in mayServe, of those that no command has withdrawn
	leastKey int
	judged   int
}

// redirect runs a command that leaves those codes with the traffic.
func (o *operator) redirect(codes []string, args ...string) {
	o.mu.Lock()
	first := len(o.mayServe)
	o.mayServe = append(o.mayServe, codes...)
	o.mu.Unlock()
	if o.main = codes[0]; !strings.Contains(o.run(args...), "may still") {
		o.mu.Lock()
		o.first = first
		o.mu.Unlock()
	}
}

func (o *operator) deploy(beside []string, args ...string) {
	o.codes++
	code := fmt.Sprint("code", o.codes)
	o.redirect(append(beside, code), append([]string{"deploy", o.dir, "-e", "CODE=" + code}, args...)...)
}

func (o *operator) changeKey() {
	o.key++
	o.setKey(fmt.Sprint(" ", o.key))
}

// rotate returns when the former key could be revoked.
func (o *operator) rotate() {
	o.changeKey()
	o.awaitKey()
}

func (o *operator) awaitKey() {
	clustertest.Eventually(o, func() error {
		list, err := o.cluster.Client().Secrets(o.Context())
		if err == nil && (len(list.Secrets[0].FormerValueIn) > 0 || list.CatalogError != "") {
			return fmt.Errorf("the secrets are %v", list)
		}
		return err
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	o.leastKey = o.key
}

// judge sends one request. A refusal is no wrong answer.
func (o *operator) judge() {
	o.mu.Lock()
	first, leastKey := o.first, o.leastKey
	o.mu.Unlock()
	response, err := http.Get(o.url())
	if err != nil {
		return
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return
	}
	var code string
	var key int
	_, err = fmt.Sscanf(string(body), "%s 5000 %d", &code, &key)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.judged++; err != nil || key < leastKey || !slices.Contains(o.mayServe[first:], code) {
		o.Errorf("a buyer got %q, when only %v could serve, with key %d or later", body, o.mayServe[first:], leastKey)
	}
}

func (o *operator) awaitAnswers(more int) {
	judged := func() int {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.judged
	}
	want := judged() + more
	clustertest.Eventually(o, func() error {
		if got := judged(); got < want {
			return fmt.Errorf("%d buyers of %d were answered", got, want)
		}
		return nil
	})
}

// operate deploys a shop, and takes it through steps in a seeded order, under load.
func operate(t *testing.T, maxAge string, plan func(*operator) []func()) {
	o := &operator{shop: newShop(t, manifest.RuntimeProcess)}
	o.changeKey()
	o.write(o.cloned(maxAge) + "secret_env: {KEY: key}\nmin: 2")
	o.deploy(nil)
	ctx, stop := context.WithCancel(t.Context())
	var buyers sync.WaitGroup
	defer buyers.Wait()
	defer stop()
	for range 2 {
		buyers.Go(func() {
			for poll.Sleep(ctx, 20*time.Millisecond) && !t.Failed() {
				o.judge()
			}
		})
	}
	steps := plan(o)
	for _, step := range rand.New(rand.NewPCG(*order, 1)).Perm(len(steps)) {
		t.Log("step", step)
		steps[step]()
		o.awaitAnswers(20)
	}
}

func TestMixedCommandsAndFaultsGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	operate(t, "1h", func(o *operator) []func() {
		return []func(){
			func() { // a rollback to a snapshot with a revoked key
				before := o.main
				o.deploy(nil)
				o.rotate()
				o.redirect([]string{before}, "rollback", "shop", "--wait", "2m")
				o.awaitKey()
			},
			func() { // a split whose main side is renewed in place, for the key that the other has
				o.deploy([]string{o.main}, "--traffic", "10")
				o.changeKey()
				o.deploy([]string{o.main}, "--traffic", "30")
				o.awaitKey()
				o.redirect([]string{o.main}, "rollback", "shop", "--wait", "2m")
			},
			func() { // a rotation during an outage
				before := o.revisions()[0].Number
				o.status.Store(http.StatusBadGateway)
				o.changeKey()
				clustertest.Eventually(o, func() error {
					said := o.run("events", "--last", "500")
					if !strings.Contains(said, "status 502") && o.revisions()[0].Number == before {
						return fmt.Errorf("the events are:\n%s", said)
					}
					return nil
				})
				o.awaitAnswers(100)
				o.status.Store(0)
				o.rotate()
			},
			func() { // a crash during a rotation
				o.changeKey()
				o.must(o.cluster.Nodes[0].Kill())
				o.must(o.cluster.Nodes[0].Restart())
				o.must(o.cluster.Nodes[0].WaitReady(t.Context()))
				o.awaitKey()
			},
			func() {
				o.run("delete", "shop")
				o.rotate()
				o.deploy(nil)
			},
		}
	})
}

func TestRenewalsAmongCommandsAndFaultsGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	operate(t, "16s", func(o *operator) []func() {
		return []func(){
			func() { // both sides of a split are renewed, and one is rolled back
				o.deploy([]string{o.main}, "--traffic", "30")
				o.awaitRenewal()
				o.redirect([]string{o.main}, "rollback", "shop", "--wait", "2m")
			},
			func() { // an outage outlasts the snapshot's age
				o.status.Store(http.StatusServiceUnavailable)
				clustertest.Eventually(o, func() error { return o.failsWith([]string{"status"}, "status 503", "past its max_age") })
				o.status.Store(0)
				o.awaitRenewal()
			},
			func() { // a node sleeps through a rotation
				o.must(o.cluster.Nodes[1].Pause())
				clustertest.Eventually(o, func() error { // etcd may need a new leader
					_, err := o.cluster.Client().SetSecret(o.Context(), "key", fmt.Append(nil, " ", o.key+1))
					return err
				})
				o.key++
				o.awaitRenewal()
				o.must(o.cluster.Nodes[1].Resume())
				o.awaitKey()
			},
			func() { // a rollback just after a mistyped secret
				before := o.main
				o.deploy(nil)
				o.setKey("invalid")
				o.redirect([]string{before}, "rollback", "shop", "--wait", "2m")
				o.rotate()
			},
		}
	})
}

// awaitRenewal returns once every snapshot that has traffic has been replaced.
func (o *operator) awaitRenewal() {
	before := o.revisions()
	clustertest.Eventually(o, func() error {
		for _, r := range o.revisions() {
			if r.Percent > 0 && slices.ContainsFunc(before, func(old *apiv1.Revision) bool { return old.Snapshot == r.Snapshot }) {
				return fmt.Errorf("revision %d has not been renewed", r.Number)
			}
		}
		return nil
	})
}
