package catalog

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

// loneVoterWithOldFolder returns a copy of the voter's whole folder, which has one release, and the only other member.
func loneVoterWithOldFolder(t *testing.T) (c *cluster, a *resident, old disk, release snapshot.ID) {
	c = newCluster(t, 1, 0, "a", "b")
	lone := c.voters[0]
	lone.config.PeersFile = filepath.Join(lone.config.Dir, "peers.json")
	a = c.start().resident("a")
	node := a.mustStart()
	release = node.publish(t, 1).Snapshot.ID()
	lone.kill()
	old = lone.saveDisk()
	c.start()
	must(t, node.Ping(patient(t))) // so it has vouched; the voter's node may have opened on its copy alone
	node.stop()
	return c, a, old, release
}

// mustHoldBack wants neither the voter's node nor a new one to get a view.
func (c *cluster) mustHoldBack() {
	c.t.Helper()
	lone := c.voters[0]
	eventually(c.t, "the voter to open or to wait", func() bool { return lone.isOpen() || strings.Contains(lone.output(), "--recover-catalog") })
	config := nodeConfig{Name: "new", Addr: "127.0.0.1:0", Token: c.token, Join: []string{lone.config.Addr}}
	catalog, peers, err := config.open(within(c.t, 3*time.Second), slog.New(slog.DiscardHandler))
	if err == nil {
		client{catalog, peers}.stop()
	}
	if err == nil || lone.isOpen() {
		c.t.Fatal("a catalog that no other member has checked is in use")
	}
}

func TestLoneVoterWhoseWholeDiskIsOldShowsNoWithdrawnRelease(t *testing.T) {
	t.Parallel()
	c, a, old, _ := loneVoterWithOldFolder(t)
	node := a.mustStart()
	want := node.publish(t, 1).Snapshot.ID()
	node.stop()
	c.killAll()
	good := c.voters[0].saveDisk()

	c.restartOn(old)
	c.mustHoldBack()
	_, err := a.start()
	wantError(t, err, ErrRolledBack)
	c.restartOn(old) // as after a crash while it waits
	c.mustHoldBack()

	c.restartOn(good)
	a.mustStart().stop()
	c.voters[0].await("open")
	if got := c.join("new").View().Functions["f"].Snapshot.ID(); got != want {
		t.Fatalf("with the right folder back, the snapshot is %s, want %s", got, want)
	}
}

func TestOperatorsWordLetsALoneVoterGoOn(t *testing.T) {
	for _, flag := range []string{"recover", "accept"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			c, a, old, want := loneVoterWithOldFolder(t)
			node := a.mustStart()
			node.publish(t, 1)
			node.stop()
			c.voters[0].config.Recover = flag == "recover"
			c.restartOn(old)
			if flag == "accept" {
				a.AcceptLoss = recall(a.PeersFile).Epochs.current()
				a.mustStart()
			}
			c.voters[0].await("open")
			if got := c.join("new").View().Functions["f"].Snapshot.ID(); got != want {
				t.Fatalf("the snapshot is %s, want %s", got, want)
			}
		})
	}
}

func TestLoneVoterOnAnOldDiskWaitsForTheOneMemberThatKnowsBetter(t *testing.T) {
	t.Parallel()
	c, bug := newCluster(t, 1, 0, "witness").start(), testenv.KnownBug(t, "K73")
	witness := c.resident("witness").mustStart()
	c.join("other").stop()
	old := c.voters[0].saveDisk()
	witness.publish(t, 1)
	witness.stop()
	c.restartOn(old)
	config := nodeConfig{Name: "other", Addr: "127.0.0.1:0", Token: c.token, Join: []string{c.voters[0].config.Addr}}
	if catalog, peers, err := config.open(within(t, 10*time.Second), slog.New(slog.DiscardHandler)); err == nil {
		bug.Errorf("the old catalog is in use, with %d functions", len(catalog.View().Functions))
		client{catalog, peers}.stop()
	}
}

func TestLoneVoterWaitsForOnlyHalfOfTheMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	a := c.join("a")
	for _, name := range []string{"dead", "removed", "removed-too"} {
		c.join(name).stop()
		if name != "dead" {
			must(t, a.RemoveNode(patient(t), Command{}, name))
		}
	}
	c.killAll()
	c.start()
	a.publish(t, 1)
}

// A node that has gone back to an older version runs, and will never vouch again.
func TestLoneVoterDoesNotWaitForAMemberThatWasDowngraded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	node := c.join("downgraded")
	record := node.self
	record.Format = 0
	_, err := node.commit(patient(t), nil, []clientv3.Op{put(memberKey(record.Name), record)}, nil)
	must(t, err)
	node.stop()
	c.killAll()
	must(t, c.start().join("new").Ping(patient(t)))
}
