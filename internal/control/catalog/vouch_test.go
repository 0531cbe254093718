package catalog

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/memory/snapshot"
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
	c.mustHoldBackFor(3 * time.Second)
}

func (c *cluster) mustHoldBackFor(wait time.Duration) {
	c.t.Helper()
	lone := c.voters[0]
	eventually(c.t, "the voter to open or to wait", func() bool { return lone.isOpen() || strings.Contains(lone.output(), "--recover-catalog") })
	config := nodeConfig{Name: "new", Addr: "127.0.0.1:0", Token: c.token, Join: []string{lone.config.Addr}}
	catalog, peers, err := config.open(within(c.t, wait), slog.New(slog.DiscardHandler))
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
	c := newCluster(t, 1, 0, "witness").start()
	witness := c.resident("witness")
	node := witness.mustStart()
	c.join("new").stop() // which vouches in mustHoldBack
	old := c.voters[0].saveDisk()
	node.publish(t, 1)
	node.stop()
	c.restartOn(old)
	c.mustHoldBackFor(10 * time.Second)
	c.killAll() // the disk is now the one that last answered
	c.voters[0].start()
	c.mustHoldBack()
	_, err := witness.start()
	wantError(t, err, ErrRolledBack)
}

func TestLoneVoterNeedsEveryMemberOnceAfterAReboot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "late").start()
	late := c.resident("late")
	c.join("new").stop()
	node := late.mustStart()
	want := node.publish(t, 1).Snapshot.ID()
	node.stop()
	c.reboot(node)
	c.mustHoldBack()

	joined := c.joinSoon("new")
	late.mustStart().stop()
	joined()
	c.killAll()
	if got := c.start().join("reader").View().Functions["f"].Snapshot.ID(); got != want {
		t.Fatalf("the snapshot is %s, want %s", got, want)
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

// withdrawVouch leaves a member that a lone voter does not wait for, as on a disk from before vouching.
func (c client) withdrawVouch(t *testing.T) {
	_, err := c.commit(patient(t), nil, []clientv3.Op{clientv3.OpDelete(vouchKey(c.self.Name))}, nil)
	must(t, err)
}

// joinSoon is join for a node that has to wait for others.
func (c *cluster) joinSoon(name string) (await func()) {
	joined := make(chan error, 1)
	go func() {
		_, err := c.tryJoin(name)
		joined <- err
	}()
	return func() { must(c.t, <-joined) }
}

// reboot restarts the lone voter of a node's cluster without what its machine had in memory.
func (c *cluster) reboot(node client) {
	c.killAll()
	must(c.t, os.Remove(fmt.Sprintf("/dev/shm/forktree-voter-%016x", node.current.furthest().Cluster)))
	c.voters[0].start()
}

func TestLoneVoterIsUpgradedWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	c.join("down").stop()
	a := c.join("a")
	record, _ := a.View().Member("v0")
	record.Format = 3
	must(t, a.putRaw(t, memberKey("v0"), encode(record)))
	c.reboot(a)
	c.voters[0].await("open")
	_, err := a.Begin(patient(t)) // for the view to show the voter's new format
	must(t, err)
	a.publish(t, 1)
}

// A rolling reboot would otherwise go on, and each node would come back without its rights.
func TestLoneVoterThatWaitsForAMemberDoesNotOpenOnItsPeersCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "down")
	lone := c.voters[0]
	lone.config.PeersFile = filepath.Join(lone.config.Dir, "peers.json")
	c.start().join("down").stop()
	a := c.join("a")
	eventually(t, "the voter to note its peers", func() bool { return len(recall(lone.config.PeersFile).Peers) == 2 })
	c.reboot(a)
	lone.await("caught up from other nodes")
	lone.await("starting etcd")
	if a.Ping(within(t, 2*time.Second)) == nil {
		t.Fatal("etcd is in use")
	}
	if lone.isOpen() && !strings.Contains(lone.output(), "has not recovered yet") {
		t.Fatal("it opened with no etcd")
	}
	c.join("down")
	lone.await("open")
}
