package starts

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

// A spread is a snapshot that every node holds, and the bytes that each had been sent by then.
type spread struct {
	*apiv1.Function
	received []int64
}

// awaitSpread waits for a main snapshot other than the one before.
func (s *shop) awaitSpread(before spread) (now spread) {
	s.Helper()
	clustertest.Eventually(s, func() error {
		functions, err := s.cluster.Client().Functions(s.Context())
		if err != nil || len(functions) == 0 || functions[0].Snapshot == before.GetSnapshot() {
			return fmt.Errorf("there is no new snapshot (%v)", err)
		}
		now = spread{Function: functions[0]}
		for _, node := range s.cluster.Nodes {
			status, err := node.Client().NodeStatus(s.Context(), &apiv1.NodeStatusRequest{})
			if !slices.ContainsFunc(status.GetImages(), func(i *apiv1.Image) bool { return i.Snapshot == now.Snapshot && i.Whole }) {
				return fmt.Errorf("%s lacks the image (%v)", node.Name, err)
			}
			var total int64
			for _, traffic := range status.Depot.Traffic {
				total += traffic.ReceivedBytes
			}
			now.received = append(now.received, total)
		}
		return nil
	})
	return now
}

// expectPatched is awaitSpread that fails if a node was sent over a quarter of the image.
func (s *shop) expectPatched(what string, before spread) spread {
	s.Helper()
	now := s.awaitSpread(before)
	for i, node := range s.cluster.Nodes {
		sent := now.received[i] - before.received[i]
		s.Logf("%s sent %s %d bytes of %d", what, node.Name, sent, now.WireBytes)
		if sent > now.WireBytes/4 {
			s.Error("that is over a quarter")
		}
	}
	return now
}

// addFile puts random bytes in the function's folder, which a server's snapshot includes.
func (s *shop) addFile(name string, size int) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	s.must(os.WriteFile(filepath.Join(s.dir, name), content, 0o644))
}

func TestDeploysSnapshotsAndRollbacksSendOnlyWhatANodeLacks(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.addFile("catalogue", 40<<20)
		var last spread
		for kind, lines := range map[string]string{"replicas": "clone: false", "clones": s.cloned("1h")} {
			s.write(lines)
			s.run("deploy", s.dir)
			last = s.awaitSpread(last)
			s.addFile("a-note-on-"+kind, 700) // which moves the catalogue
			for _, command := range [][]string{{"deploy", s.dir, "-e", "CODE=second"}, {"rollback", "shop"}, {"snapshot", "shop"}} {
				s.run(command...)
				last = s.expectPatched(command[0]+" of "+kind, last)
			}
		}
	})
}

func TestRenewalSendsOnlyWhatANodeLacks(t *testing.T) {
	inBothRuntimes(t, func(s *shop) {
		s.addFile("catalogue", 40<<20)
		s.write(s.cloned("60s"))
		s.run("deploy", s.dir)
		s.expectPatched("a renewal", s.awaitSpread(spread{}))
	})
}
