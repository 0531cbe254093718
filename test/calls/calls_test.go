package calls_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

const traceID = "4bf92f3577b34da6a3ce929d0e0e4736"

func traced(id string) http.Header {
	return http.Header{"Traceparent": {"00-" + id + "-00f067aa0ba902b7-01"}}
}

func TestCallsReachPrivateFunctionsWithTheirCallersTerms(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		rates, pricing, checkout := s.function("rates"), s.function("pricing", "rates"), s.function("checkout", "pricing", "absent")
		rates.Private, rates.Quota, rates.Hosts = true, 1, []string{"rates.example.com"}
		pricing.Private, pricing.Quota = true, 1
		checkout.Priority, checkout.Timeout, checkout.Quota = 7, 40*time.Second, 1
		for i, fn := range []manifest.Function{rates, pricing, checkout} {
			s.deploy(fn)
			s.place(fn.Name, s.Nodes[i%2].Name)
		}

		forged := traced(traceID)
		for _, name := range []string{"Caller", "Call-Depth", "Priority", "Time-Left-Ms", "Sample"} {
			forged.Set("Forktree-"+name, "1")
		}
		for _, query := range []string{"to=pricing,rates", "to=pricing,rates&forward=1"} {
			l := s.expect(s.ask("checkout", query, forged), "checkout pricing rates")
			if l.Header["forktree-caller"]+l.Header["forktree-call-depth"]+l.Header["forktree-priority"] != "" {
				t.Errorf("a client passed for a function: %v", l.Header)
			}
			got := l.Next.Next.Header
			left, _ := strconv.Atoi(got["forktree-time-left-ms"])
			if got["forktree-caller"] != "pricing" || got["forktree-call-depth"] != "2" || got["forktree-priority"] != "7" ||
				left <= 0 || left > 40_000 || !strings.Contains(got["traceparent"], traceID) {
				t.Errorf("with %s, rates got %v", query, got)
			}
		}

		for _, host := range []string{"", "rates.localhost", "rates.example.com", "rates.forktree.internal"} {
			forged.Set("Host", host)
			s.expect(s.ask("rates", "", forged), "unknown_function")
		}
		for command, want := range map[string]string{
			"invoke pricing --path /?to=rates --data order": `"Name":"rates"`,
			"describe rates": "http://rates.forktree.internal/",
		} {
			if said := s.run(command); !strings.Contains(said, want) || strings.Contains(said, "/function/") {
				t.Errorf("%s said: %s", command, said)
			}
		}
		s.expect(s.ask("checkout", "to=absent", nil), "checkout unknown_function")
		unlisted := s.expect(s.ask("checkout", "to=rates", nil), "checkout error")
		if want := map[string]string{"go": "add it to calls", "node": "ENOTFOUND"}[s.language]; !strings.Contains(unlisted.Error, want) {
			t.Errorf("a call that is not listed got %q", unlisted.Error)
		}
	})
}

func TestCallsKeepTheContractForClones(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		s.deploy(s.function("pricing"))
		refused := func(fn manifest.Function, key string) {
			t.Helper()
			err := s.tryDeploy(fn)
			if err == nil || !strings.Contains(err.Error(), key) || !strings.Contains(err.Error(), "pricing.forktree.internal") {
				t.Fatalf("want a refusal that names %s, got %v", key, err)
			}
		}
		checkout := s.function("checkout", "pricing")
		checkout.AllowHosts, checkout.Clone.Mode = nil, manifest.CloneOn
		checkout.Env["AT_START"], checkout.Sample.Path = "to=pricing", "/?to=pricing"
		refused(checkout, "warmup_hosts")

		checkout.Clone.WarmupHosts = []string{"pricing"}
		s.deploy(checkout)
		s.place("checkout", "s0-n0", "s0-n1")
		s.expect(s.expect(s.ask("checkout", "to=pricing", nil), "checkout pricing").AtStart, "checkout pricing")

		checkout.Env["EVERY_SECOND"] = "to=pricing"
		refused(checkout, "background_hosts")
	})
}

func TestCyclesEndInAnError(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		ends := func(l *link, code string) {
			t.Helper()
			if !strings.HasSuffix(l.path(), " "+code) {
				t.Errorf("want %s, got %q", code, l.path())
			}
		}
		wide := s.function("wide", "wide")
		wide.Concurrency, wide.Quota = 2*chain.MaxDepth, 1
		s.deploy(wide)
		s.expect(s.ask("wide", "to=wide&loop=1&forward=1", nil), strings.Repeat("wide ", chain.MaxDepth+1)+"call_too_deep")

		// With no header to go by, the calls take every lane, and then wait for each other.
		ping, pong := s.function("ping", "pong"), s.function("pong", "ping")
		ping.Concurrency, ping.Quota = 4, 1
		pong.Concurrency, pong.Quota, pong.Deadline = 2, 1, time.Second
		s.deploy(ping)
		s.deploy(pong)
		ends(s.ask("ping", "to=pong,ping&loop=1", nil), "overloaded")
		clustertest.Eventually(t, func() error { return s.check("ping", "to=pong,ping", "ping pong ping") })
	})
}

func TestACallEndsWithItsCallersTime(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		checkout := s.function("checkout", "pricing")
		checkout.Deadline, checkout.Timeout = 5*time.Second, 5*time.Second
		for i, fn := range []manifest.Function{s.function("rates"), s.function("pricing", "rates"), checkout} {
			fn.Quota = 1
			s.deploy(fn)
			s.place(fn.Name, s.Nodes[i%2].Name)
		}
		host := s.newStop("never")
		s.ask("checkout", "to=pricing,rates&last="+host.url, nil)
		await(t, "the last function's call", host.arrived)
		select {
		case <-host.gaveUp:
		case <-time.After(40 * time.Second): // before its own timeout could tell it
			t.Error("the last function still works for a caller that has timed out")
		}
	})
}

func TestCallersFinishTheirWorkAsTheirNodesStop(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		receipts := s.newStop("receipts")
		receipts.open()
		ledger, checkout := s.function("ledger"), s.function("checkout", "ledger")
		checkout.Env["AT_END"] = "to=ledger&last=" + receipts.url
		for _, fn := range []manifest.Function{ledger, checkout} {
			fn.Quota, fn.Min = 2, 2
			s.deploy(fn)
			s.place(fn.Name, "s0-n0", "s0-n1")
		}
		for _, name := range []string{"s0-n1", "s0-n0"} { // the first is drained, and the last has no successor
			for len(receipts.arrived) > 0 {
				<-receipts.arrived
			}
			if err := s.Node(name).Stop(patience); err != nil {
				t.Fatal(err)
			}
			if len(receipts.arrived) == 0 {
				t.Errorf("the last call of the instance on %s was lost", name)
			}
		}
	})
}

func TestCallsOfOneInstancesRequestsAreNotMixedUp(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		checkout := s.function("checkout", "pricing")
		checkout.Concurrency, checkout.Quota, checkout.Priority = 8, 1, 7
		s.deploy(s.function("pricing"))
		s.deploy(checkout)
		for name, forward := range map[string]string{"silent": "", "forwarding": "&forward=1"} {
			together, answers := s.newStop(name), map[string]<-chan *link{}
			for i := range checkout.Concurrency {
				trace := strings.Repeat(strconv.Itoa(i+1), len(traceID))
				answers[trace] = s.askLater("checkout", "to=pricing&first="+together.url+forward, traced(trace))
				await(t, "a request", together.arrived)
			}
			together.open()
			for trace, answer := range answers {
				got := s.expect(await(t, "an answer", answer), "checkout pricing").Next.Header
				// A Go function's context tells. Of a server that passes nothing on, the node cannot know.
				mayLack := s.language == "node" && forward == "" && got["traceparent"] == ""
				if !strings.Contains(got["traceparent"], trace) && !mayLack || got["forktree-priority"] != "7" {
					t.Errorf("the call of trace %s got %v", trace, got)
				}
			}
		}
	})
}

func TestCallsFollowCanariesAndRollbacks(t *testing.T) {
	t.Parallel()
	s := newShop(t, "go", []int{2})
	checkout, pricing := s.function("checkout", "pricing"), s.function("pricing")
	warnings := clustertest.Deploy(t, s.Cluster, checkout, s.artifact(checkout)).Warnings
	if !strings.Contains(strings.Join(warnings, "\n"), "pricing, which is not deployed") {
		t.Errorf("the deploy warned of %q", warnings)
	}
	s.deploy(pricing)
	pricing.Private, pricing.Env = true, map[string]string{"NAME": "canary"}
	if _, err := s.Client().DeployShare(t.Context(), pricing, s.artifact(pricing), new(int32(30)), nil); err != nil {
		t.Fatal(err)
	}
	eventually := func(function, query, path string) {
		t.Helper()
		clustertest.Eventually(t, func() error { return s.check(function, query, path) })
	}
	eventually("checkout", "to=pricing", "checkout canary")
	eventually("checkout", "to=pricing", "checkout pricing")
	eventually("pricing", "", "unknown_function")

	pricing.Env = map[string]string{"NAME": "release"}
	s.run("rollback pricing")
	s.deploy(pricing)
	eventually("checkout", "to=pricing", "checkout release")
	s.run("rollback pricing")
	eventually("checkout", "to=pricing", "checkout pricing")
	s.expect(s.ask("pricing", "", nil), "unknown_function") // though that revision was public
}
