package access

import (
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestTokenThatRevokesItselfLearnsTheOutcomeThoughANodeIsSlow(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	entry, slow := cluster.Nodes[1], cluster.Nodes[3]
	leaked := owner(t, cluster).invite("leaked", "--role=admin")
	must(t, slow.Pause()) // the revocation waits for it
	var revoking sync.WaitGroup
	revoking.Go(func() {
		if status, answer := leaked.at(entry).call("AccessService.RevokeToken", `{"name":"leaked"}`); status != http.StatusOK {
			t.Errorf("the revocation got %d %s", status, answer)
		}
	})
	clustertest.Eventually(t, func() error {
		if status, answer := leaked.call("FleetService.Functions", `{"ping":true}`); status != http.StatusUnauthorized {
			return errors.New(answer)
		}
		return nil
	})
	time.Sleep(500 * time.Millisecond) // for the entry node to check its open calls
	must(t, entry.Pause())
	time.Sleep(2500 * time.Millisecond) // longer than an ended call has to answer
	must(t, entry.Resume())
	must(t, slow.Resume())
	revoking.Wait()
}

func TestNodeThatMissedATokensCreationAcceptsIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, oneVoter)
	slow := cluster.Nodes[3]
	must(t, slow.Pause())
	ci := owner(t, cluster).invite("ci", "--role=viewer").at(slow)
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() {
			if status, answer := ci.call("FleetService.Functions", "{}"); status == http.StatusUnauthorized || status == http.StatusNotFound {
				t.Errorf("a confirmed token got %d %s", status, answer)
			}
		})
	}
	time.Sleep(200 * time.Millisecond) // for the calls to reach its sockets, so that it reads them as it wakes
	must(t, slow.Resume())
	calls.Wait()
	ci.run("list")
}
