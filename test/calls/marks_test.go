package calls_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// Every order is answered first. Real and rehearsed ones then make their calls together.
func TestMarksTravelWithOrdersThatAreChargedLater(t *testing.T) {
	inBothRuntimes(t, []int{2}, func(t *testing.T, s *shop) {
		bug := testenv.KnownBug(t, "J1120")
		for _, fn := range []manifest.Function{s.function("pay"), s.function("tickets", "pay"), s.function("checkout", "tickets")} {
			fn.Quota, fn.Concurrency = 1, 64
			s.deploy(fn)
			s.place(fn.Name, "s0-n0")
		}
		later, reports := s.newReports("reports")
		queue := s.newStop("queue")
		ways := []string{"plain=1&copy=Forktree-Rehearsal", "plain=1&copy=Forktree-Request-Id", "plain=1&copy=Traceparent"}
		if s.language == "go" {
			ways = append(ways, "by=context")
		}
		order := "to=tickets,pay&later=" + later + "&first=" + queue.url + "&"
		var requests strings.Builder
		for _, way := range ways {
			fmt.Fprintf(&requests, `{"path": %q, "header": {"Way": %q, "Traceparent": %q}}`+"\n", "/?"+order+way, way, traced(traceID).Get("Traceparent"))
			s.expect(s.ask("checkout", order+way, traced(traceID)), "checkout")
		}
		rehearse := exec.Command(clustertest.Binary(t), strings.Fields("rehearse checkout --from 20 --to 20 --for 1s --json --requests -")...)
		rehearse.Env, rehearse.Stdin = append(os.Environ(), "FORKTREE_HOME="+s.Home()), strings.NewReader(requests.String())
		said, err := rehearse.Output() // a crowded machine may fail it
		var rehearsal struct{ Good int }
		if json.Unmarshal(said, &rehearsal) != nil || rehearsal.Good < len(ways) {
			t.Fatalf("the rehearsal said %s, %v", said, err)
		}

		queue.open()
		var rehearsedTrace string
		for range rehearsal.Good + len(ways) {
			l := s.expect(await(t, "a charge", reports), "checkout tickets pay")
			mark, charge := l.Header["forktree-rehearsal"], l.Next.Next.Header
			if slices.Contains(ways[2:], l.Header["way"]) && l.Next.Header["forktree-maybe-rehearsal"] == "1" {
				bug.Errorf("beside real buyers, a rehearsed order with %s is charged", l.Header["way"])
			} else if charge["forktree-rehearsal"] != mark {
				t.Errorf("an order with the mark %q was charged as %v", mark, l.Next)
			}
			if mark != "" {
				rehearsedTrace = l.Header["traceparent"]
			}
		}
		for _, copied := range []string{"Traceparent", "Forktree-Sample"} {
			l := s.expect(s.ask("checkout", "to=tickets&copy="+copied, http.Header{"Traceparent": {rehearsedTrace}}), "checkout tickets")
			if got := l.Next.Header; got["forktree-rehearsal"]+got["forktree-sample"] != "" {
				t.Errorf("a buyer's call was marked: %v", got)
			}
		}
	})
}
