package catalog

import (
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/testkit/testenv"
)

// The note in memory is as old as the disk after a machine's snapshot is put back, or when a copy of the folder has run elsewhere.
func TestLoneVoterThatIsPutBackWithItsMemoryWaitsForTheOneMemberThatKnowsBetter(t *testing.T) {
	t.Parallel()
	bug := testenv.KnownBug(t, "K73")
	c := newCluster(t, 1, 0, "witness").start()
	lone, witness := c.voters[0], c.resident("witness")
	node := witness.mustStart()
	c.join("unaware").stop()
	note := fmt.Sprintf("/dev/shm/forktree-voter-%016x", node.current.furthest().Cluster)
	lone.kill()
	old := lone.saveDisk()
	memory, err := os.ReadFile(note)
	must(t, err)
	c.start()
	node.publish(t, 1)
	node.stop()

	c.killAll()
	must(t, os.WriteFile(note, memory, 0o600))
	c.restartOn(old)
	config := nodeConfig{Name: "unaware", Addr: "127.0.0.1:0", Token: c.token, Join: []string{lone.config.Addr}}
	if catalog, peers, err := config.open(within(t, 20*time.Second), slog.New(slog.DiscardHandler)); err == nil {
		if _, kept := catalog.View().Functions["f"]; kept {
			t.Error("the disk is not an old one")
		}
		client{catalog, peers}.stop()
		bug.Errorf("a node uses a catalog that lacks a confirmed release")
	}
	_, err = witness.start()
	wantError(t, err, ErrRolledBack)
}
