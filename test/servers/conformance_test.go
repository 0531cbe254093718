// Package servers_test is the process runtime's conformance suite. One shop, written
// in each language with no thought of forktree, runs as a normal server, as replicas and as clones.
// It reloads a price on a timer, and keeps its receipts until it gets SIGTERM.
// The tests need root and CRIU.
package servers_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/trial"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/telemetry/event"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func inEachLanguage(t *testing.T, test func(t *testing.T, language string)) {
	t.Parallel()
	for _, language := range []string{"node", "python", "java"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, language)
		})
	}
}

const timeout = 12 * time.Second

// interview sends awkward requests, and returns what came of each.
func (s *shop) interview() (said []string) {
	ctx := s.t.Context()
	note := func(what string, outcome any) {
		if line := fmt.Sprint(what, ": ", outcome); !slices.Contains(said, line) {
			said = append(said, line)
		}
	}
	instances := map[string]bool{}
	for n := range 30 {
		for _, path := range []string{"/deny", "/last"} {
			note(path, s.send(ctx, path, map[string]string{"/deny": "GET /slow HTTP/1.1\r\nHost: shop\r\n\r\nGET /echo?say=other HTTP/1.1\r\nHost: shop\r\n\r\n"}[path]))
			next := s.send(ctx, fmt.Sprint("/echo?say=", n), "")
			note("the next buyer has their own answer", next.body == fmt.Sprint(n))
			instances[next.instance] = true
		}
	}
	note("a download that is reset", s.send(ctx, "/download", ""))

	buyer, hangUp := context.WithCancel(ctx)
	go func() { <-s.begun; hangUp() }()
	s.send(buyer, "/stream", "")
	select {
	case <-s.gone:
		note("a hang-up", "heard")
	case <-time.After(timeout - time.Second): // before the timeout could tell it
	}
	instances[s.send(ctx, "/echo?say=again", "").instance] = true
	note("instances so far", len(instances))

	neighbours := make(chan answer)
	for range 6 {
		time.AfterFunc(timeout/2, func() { neighbours <- s.send(ctx, "/slow", "") })
	}
	patient, giveUp := context.WithTimeout(ctx, timeout+time.Second)
	defer giveUp()
	note("a request that hangs", s.send(patient, "/hang", ""))
	close(s.leave)
	for range 6 {
		note("its neighbours", <-neighbours)
	}
	return said
}

func TestClonesAnswerAsANormalServerDoes(t *testing.T) {
	want := []string{
		"/deny: 401 ", "the next buyer has their own answer: true", "/last: 200 bye", "a download that is reset: 200 failed",
		"a hang-up: heard", "instances so far: 1", "a request that hangs: no answer", "its neighbours: 200 done",
	}
	inEachLanguage(t, func(t *testing.T, language string) {
		for way, run := range map[string]func(*shop){
			"normal": func(s *shop) { s.t.Cleanup(s.runNormally()) },
			"cloned": func(s *shop) { scale(s, s.runOnCluster(2), 1) },
			"as a replica": func(s *shop) {
				s.fn.Clone = manifest.Cloning{}
				scale(s, s.runOnCluster(2), 1)
			},
		} {
			t.Run(way, func(t *testing.T) {
				t.Parallel()
				s := newShop(t, language)
				s.fn.Quota, s.fn.Deadline, s.fn.Timeout = 1, timeout, timeout
				run(s)
				if got := s.interview(); !slices.Equal(got, want) {
					t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
				}
			})
		}
	})
}

func TestNoPriceIsStaleAndNoReceiptIsLost(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string) {
		t.Run("normal", func(t *testing.T) {
			t.Parallel()
			s := newShop(t, language)
			stop := s.runNormally()
			sale := s.startSale()
			sale.await(100)
			sale.end()
			stop()
			sale.audit()
		})
		t.Run("cloned", func(t *testing.T) {
			t.Parallel()
			sellWhileClonesComeAndGo(t, newShop(t, language))
		})
	})
}

func sellWhileClonesComeAndGo(t *testing.T, s *shop) {
	s.fn.Quota, s.fn.Idle, s.fn.DirtyBudgetBytes = 6, time.Second, 48<<20
	cluster := s.runOnCluster(3)
	api := cluster.Client()
	awaitInstances := func(what string, done func(all []*apiv1.Instance) bool) {
		t.Helper()
		clustertest.Eventually(t, func() error {
			tree, err := api.Tree(t.Context(), s.fn.Name)
			if err == nil && !done(tree.Instances) {
				err = fmt.Errorf("%s has not ended: %v", what, tree.Instances)
			}
			return err
		})
	}
	sale := s.startSale()

	sale.garbageMB.Store(2)
	clustertest.Eventually(t, func() error {
		recycled := 0
		for _, node := range cluster.Nodes {
			recycled += strings.Count(node.LogTail(1000), "this instance is replaced")
		}
		if recycled < 3 && !t.Failed() {
			return fmt.Errorf("%d clones have been recycled", recycled)
		}
		return nil
	})
	sale.garbageMB.Store(0)

	scale(s, cluster, s.fn.Quota)
	sale.await(100)
	scale(s, cluster, 1)
	awaitInstances("the scale-in", func(all []*apiv1.Instance) bool { return len(all) < s.fn.Quota })

	s.fn.Env["RELEASE"] = "2"
	newer := clustertest.Deploy(t, cluster, s.fn, s.artifact).Snapshot
	awaitInstances("the release", func(all []*apiv1.Instance) bool {
		return !slices.ContainsFunc(all, func(in *apiv1.Instance) bool { return in.Snapshot != newer })
	})

	sale.await(50)
	busy := sale.send(t.Context(), "/quote", "").instance
	drained := busy[:strings.LastIndexByte(busy, '-')]
	if err := api.Drain(t.Context(), drained, time.Minute); err != nil {
		t.Fatal(err)
	}
	awaitInstances("the drain", func(all []*apiv1.Instance) bool {
		return !slices.ContainsFunc(all, func(in *apiv1.Instance) bool { return in.Node == drained })
	})
	sale.await(50)

	sale.end()
	scale(s, cluster, 0)
	awaitInstances("the scaling to zero", func(all []*apiv1.Instance) bool { return len(all) == 0 })
	sale.audit()
}

func TestOutboxIsRefused(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, language string) {
		s := newShop(t, language)
		s.fn.Env["OUTBOX"], s.fn.BackgroundHosts = "1", nil
		_, err := clustertest.Start(t, local.Config{Sites: []int{2}}).Client().Deploy(t.Context(), s.fn, s.artifact, nil)
		if err == nil || !strings.Contains(err.Error(), "background_hosts: [") || s.refunds.Load() > 0 {
			t.Errorf("%d refunds were paid, and the deploy said: %v", s.refunds.Load(), err)
		}
	})
}

func scale(s *shop, cluster *local.Cluster, instances int) {
	s.t.Helper()
	if result, err := cluster.Client().Scale(s.t.Context(), trial.Hold(s.fn.Name, instances)); err != nil || result.Outcome != apiv1.OutcomeReady {
		s.t.Fatal(result, err)
	}
	for _, in := range must(cluster.Client().Tree(s.t.Context(), s.fn.Name)).Instances {
		if cold := in.Mode == event.ModeCold; in.Ready && cold == s.fn.Cloned() {
			s.t.Errorf("instance %s has the mode %s", in.Id, in.Mode)
		}
	}
}
