package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// The write is confirmed by two voters only. One of them then loses it, and
// would make a quorum with the one that never had it.
func TestConfirmedWriteSurvivesOneBadDisk(t *testing.T) {
	for name, spoil := range map[string]func(p *process, old disk){
		"empty":              func(p *process, _ disk) { p.restoreDisk(nil) },
		"old":                func(p *process, old disk) { p.restoreDisk(old) },
		"corrupt log":        func(p *process, _ disk) { p.corrupt(".wal") },
		"corrupt checkpoint": func(p *process, _ disk) { p.corrupt("checkpoint") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 0).start()
			spoilt := c.leader()
			others := c.votersBut(spoilt)
			honest, behind := others[0], others[1]
			writer := c.join("writer")
			writer.publish(t, 1)
			old := spoilt.saveDisk()
			behind.kill()
			want := writer.publish(t, 2).Generation
			c.killAll() // before the follower is likely to have learnt that the write counts
			writer.stop()
			spoil(spoilt, old)
			honest.corrupt("/db") // etcd's own database is never relied on

			spoilt.start()
			behind.start()
			spoilt.await("cannot start yet")
			if spoilt.isOpen() || behind.isOpen() {
				t.Fatal("two voters answered without the third, which alone has the last write")
			}
			if got := c.start().join("reader").generation(t); got != want {
				t.Fatalf("generation %d, want %d", got, want)
			}
		})
	}
}

func (c *cluster) votersBut(p *process) (others []*process) {
	for _, other := range c.voters {
		if other != p {
			others = append(others, other)
		}
	}
	return others
}

// Each voter in turn comes back empty, so nothing of the first disks is left.
// There are enough writes for checkpoints to be taken.
func TestEveryDiskCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	for _, p := range c.voters {
		p.kill()
		p.restoreDisk(nil)
		c.start()
	}
	first := c.voters[0].checkpoint()
	var writers sync.WaitGroup
	for w := range 32 {
		writers.Go(func() {
			for i := range 20 {
				if err := writer.PutScaleOut(patient(t), ScaleOut{ID: fmt.Sprint(w, "-", i), Function: fmt.Sprint(w, "-", i)}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	eventually(t, "a new checkpoint", func() bool { return c.voters[0].checkpoint() != first })
	c.killAll()
	reader := c.start().join("reader")
	if got, records := reader.generation(t), len(reader.View().ScaleOuts); got != want || records != 640 {
		t.Fatalf("generation %d with %d records, want %d with 640", got, records, want)
	}
}

// checkpoint returns a string that changes when the voter's checkpoint does.
func (p *process) checkpoint() string {
	paths, err := filepath.Glob(filepath.Join(p.config.Dir, "etcd/data-*/checkpoint"))
	must(p.t, err)
	info, err := os.Stat(paths[0])
	must(p.t, err)
	return fmt.Sprint(paths[0], info.ModTime())
}

func TestTwoLostDisksNeedAnOperator(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	c.voters[0].kill()
	c.start() // so that this one surely has the write
	writer.stop()
	c.killAll()
	c.voters[1].restoreDisk(nil)
	c.voters[2].restoreDisk(nil)
	c.voters[0].start()
	c.voters[1].start()
	c.voters[2].start()
	c.voters[0].await("two of the three voters' disks")

	// One voter is gone for good, too.
	c.killAll()
	c.voters = c.voters[:2]
	for _, p := range c.voters {
		p.config.Recover = true
	}
	if got := c.start().join("reader").generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

func TestIntactVoterSaysWhereTheRecoveryFlagGoes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	intact, empty := c.voters[0], c.voters[1]
	intact.kill()
	c.start() // so that this one surely has the write
	writer.stop()
	c.killAll()
	empty.restoreDisk(nil)
	c.voters[2].restoreDisk(nil)
	intact.config.Recover = true
	for _, p := range c.voters {
		p.start()
	}
	intact.await("until a voter whose disk is empty or damaged starts with --recover-catalog")
	empty.kill()
	empty.config.Recover = true
	if got := c.start().join("reader").generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

func TestNodeOutlivesItsEtcd(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	writer := c.join("writer")
	want := writer.publish(t, 1).Generation
	must(t, syscall.Kill(c.voters[0].etcdPID(), syscall.SIGKILL))
	c.voters[0].await("etcd stopped")
	if got := writer.publish(t, 1).Generation; got != want+1 || strings.Contains(c.voters[0].output(), "stopped:") {
		t.Fatalf("generation %d, want %d from a node that is still running", got, want+1)
	}
}

func (p *process) etcdPID() int {
	entries, err := os.ReadDir("/proc")
	must(p.t, err)
	for _, entry := range entries {
		status, _ := os.ReadFile("/proc/" + entry.Name() + "/status") // most entries have none
		if pid, err := strconv.Atoi(entry.Name()); err == nil && strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", p.cmd.Process.Pid)) {
			return pid
		}
	}
	p.t.Fatal("the node has no child")
	return 0
}

// Whether the running node objects in time depends on the scheduler. Either it
// or the voter must stop, and the node must never be shown the past.
func TestLoneVoterCannotGoBackUnnoticed(t *testing.T) {
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 0).start()
			lone, node := c.voters[0], c.join("node")
			old := map[string]disk{"old": lone.saveDisk()}[name]
			want := node.publish(t, 1).Generation
			lone.kill()
			good := lone.saveDisk()
			lone.restoreDisk(old)
			lone.start()
			eventually(t, "one of them to stop", func() bool {
				return errors.Is(node.Err(), ErrRolledBack) || strings.Contains(lone.output(), "older than what node node has seen")
			})
			if got := node.View().Functions["f"].Generation; got != want {
				t.Fatalf("the view went back to generation %d", got)
			}
			lone.kill()
			node.stop()
			c.restartOn(good)
			c.join("node") // the voter waits for it
			if got := c.start().join("reader").generation(t); got != want {
				t.Fatalf("generation %d from the restored disk, want %d", got, want)
			}
		})
	}
}

// By the time the node is back, the store's revision has passed the node's.
func TestNodeCutOffDuringARollbackStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "node").start()
	lone, node := c.voters[0], c.join("node")
	c.join("other").stop() // it notes nothing, so it will vouch for any disk
	node.withdrawVouch(t)
	old := lone.saveDisk()
	node.publish(t, 1)
	heal := c.cut("node", false)
	c.restartOn(old)
	other := c.join("other")
	for range 5 {
		other.publish(t, 1)
	}
	heal()
	eventually(t, "the node to stop", func() bool { return errors.Is(node.Err(), ErrRolledBack) })
}

func TestLoneVoterRefusesADamagedDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	lone := c.voters[0]
	lone.kill()
	lone.corrupt(".wal")
	lone.start()
	lone.await("disk is damaged")
	lone.kill()
	lone.config.Recover = true
	c.start()
}

// Some voter is the client's own, so one of the rounds makes it move.
func TestClientLeavesAVoterThatFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, "writer", "watcher").start()
	writer, watcher := c.join("writer"), c.join("watcher")
	for _, p := range c.voters {
		heal := c.cut(p.config.Name, false)
		want := writer.publish(t, 1).Generation
		eventually(t, "the watcher to hear", func() bool { return watcher.View().Functions["f"].Generation == want })
		heal()
	}
}

// Such a voter answers probes, so only requests show that it is of no use. They
// must show it even if every caller is less patient than the session.
func TestImpatientClientLeavesAVoterThatCannotReachItsLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	follower := c.votersBut(c.leader())[0]
	node, _ := c.joinThrough(follower, "node")
	defer c.cut(follower.config.Name, true)()
	left := func() bool {
		s, _ := node.current.get()
		return s != nil && !strings.HasSuffix(s.conn.Target(), follower.config.Name)
	}
	eventually(t, "an answer from another voter", func() bool { return node.Ping(within(t, minPatience)) == nil && left() })
}

func TestViewWorksWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	node := c.join("node")
	node.publish(t, 7)
	c.killAll()
	if err := node.Ping(within(t, 300*time.Millisecond)); err == nil {
		t.Fatal("Ping found a quorum")
	}
	if node.Err() != nil || node.View().Rights("f") != 7 {
		t.Fatalf("error %v, view %+v", node.Err(), node.View())
	}
	c.start()
	must(t, node.Ping(patient(t)))
}

// The voter misses more than etcd keeps of its log, so the leader sends it a
// whole database. The writes also fill several log segments.
func TestVoterFarBehindCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	leader := c.leader()
	behind := c.votersBut(leader)[0]
	first := behind.checkpoint()
	heal := c.cut(behind.config.Name, false)
	writer := c.join("writer", leader.config.Addr)
	writer.outrunTheLog(t, make([]byte, 1000))
	want := writer.publish(t, 1).Generation
	heal()
	eventually(t, "the voter to catch up", func() bool { return behind.checkpoint() != first })
	c.killAll()
	leader.restoreDisk(nil) // so that both other disks must be sound
	if got := c.start().join("reader").generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

// As above, but all are killed the moment that the leader's database has
// replaced the voter's own, which is before its next checkpoint.
func TestVoterKilledAsItCatchesUpHasASoundDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	leader := c.leader()
	behind := c.votersBut(leader)[0]
	own := behind.database()
	heal := c.cut(behind.config.Name, false)
	writer := c.join("writer", leader.config.Addr)
	writer.outrunTheLog(t, true)
	want := writer.publish(t, 1).Generation
	heal()
	eventually(t, "a leader's database", func() bool { return !os.SameFile(own, behind.database()) })
	c.killAll()
	leader.restoreDisk(nil)
	if got := c.start().join("reader").generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

func (p *process) database() os.FileInfo {
	paths, err := filepath.Glob(filepath.Join(p.config.Dir, "etcd/data-*/member/snap/db"))
	must(p.t, err)
	info, err := os.Stat(paths[0])
	must(p.t, err)
	return info
}

// outrunTheLog writes more entries than etcd keeps, so that a voter which missed
// them can only be sent a whole database.
func (c client) outrunTheLog(t *testing.T, value any) {
	var writers sync.WaitGroup
	for range 110 {
		writers.Go(func() {
			for range 100 {
				if _, err := c.commit(patient(t), nil, []clientv3.Op{put("filler", value)}, nil); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
}

func TestTwoEmptyVotersThatAreForcedTogetherFoundOneCatalog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	for _, p := range c.voters[1:] {
		p.config.Recover = true
		p.start()
	}
	c.join("a").publish(t, 1)
}
