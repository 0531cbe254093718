package starts

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestDrainKeepsTheMainRevisionsLastReplicaIfNoOtherStarts(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"quiet", "split"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, manifest.RuntimeProcess)
			s.write("min: 0\nidle: 1h")
			s.run("deploy", s.dir, "-e", "EXITS=1")
			main := s.revisions()[0].Snapshot
			if kind == "split" {
				s.run("deploy", s.dir, "-e", "CODE=second", "--traffic", "5")
			}
			s.awaitQuote("first 5000")
			s.status.Store(http.StatusServiceUnavailable)
			var nodes []string
			clustertest.Eventually(t, func() error {
				tree, err := s.cluster.Client().Tree(t.Context(), "shop")
				s.must(err)
				nodes = nil
				for _, in := range tree.Instances {
					if in.Snapshot == main {
						nodes = append(nodes, in.Node)
					}
				}
				if len(nodes) != 1 {
					return fmt.Errorf("the instances are %v", tree.Instances)
				}
				return nil
			})
			// The starts fail several times over.
			for range 3 {
				request := &apiv1.DrainRequest{Name: nodes[0], Force: true, Within: durationpb.New(3 * time.Second)}
				clustertest.Eventually(t, func() error {
					_, err := s.cluster.Node(nodes[0]).Client().Drain(t.Context(), request)
					if err == nil {
						t.Fatal("the drain has ended the replica")
					} else if !strings.Contains(err.Error(), "which they fail to") {
						return err
					}
					return nil
				})
			}
			s.awaitQuote("first 5000")
		})
	}
}

// drainSole drains the node of the shop's only instance. It returns nil once that has ended, or the error once it waits for that.
func (s *shop) drainSole(waitsFor string, times int) (err error) {
	var node string
	clustertest.Eventually(s, func() error {
		tree, err := s.cluster.Client().Tree(s.Context(), "shop")
		if s.must(err); len(tree.Instances) != 1 {
			return fmt.Errorf("the instances are %v", tree.Instances)
		}
		node = tree.Instances[0].Node
		return nil
	})
	clustertest.Eventually(s, func() error {
		request := &apiv1.DrainRequest{Name: node, Force: true, Within: durationpb.New(3 * time.Second)}
		if _, err = s.cluster.Node(node).Client().Drain(s.Context(), request); err != nil && strings.Contains(err.Error(), waitsFor) {
			if times--; times == 0 {
				return nil
			}
		}
		return err
	})
	return err
}

func TestDrainKeepsAnInstanceWithPermitsThatNoStartNeeds(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write(fmt.Sprintf("connection_limits: {%q: 1}", s.other.Listener.Addr()))
	s.run("deploy", s.dir, "-e", "EXITS=1", "-e", "POOL="+s.other.URL)
	s.awaitQuote("first 5000")
	clustertest.Get(t, s.url()+"connect")
	s.status.Store(http.StatusServiceUnavailable)
	if s.drainSole("which they fail to", 3) == nil {
		t.Error("the drain has ended the replica")
	}
}

func TestDrainKeepsAnInstanceWithPermitsThatItsFailingSuccessorsNeverReach(t *testing.T) {
	t.Parallel()
	s := newShop(t, manifest.RuntimeProcess)
	s.write(fmt.Sprintf("connection_limits: {%q: 2}", s.other.Listener.Addr()))
	s.run("deploy", s.dir, "-e", "EXITS=1", "-e", "OPENS=1", "-e", "POOL="+s.other.URL)
	s.awaitQuote("first 5000")
	clustertest.Get(t, s.url()+"connect")
	s.status.Store(http.StatusServiceUnavailable)
	if s.drainSole("which they fail to", 3) == nil {
		t.Error("the drain has ended the replica")
	}
}

func TestDrainAtAFullQuotaDoesNotWaitForAnOptionalHost(t *testing.T) {
	t.Parallel()
	s, bug := newShop(t, manifest.RuntimeProcess), testenv.KnownBug(t, "J1724")
	s.write("quota: 1")
	s.run("deploy", s.dir)
	s.awaitQuote("first 5000")
	s.prices.Close()
	if err := s.drainSole("to be reachable", 1); err != nil {
		bug.Errorf("%v", err)
	}
}
