package catalog

import (
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A leader is cut off with entries that never get confirmed. The others carry
// on, take a checkpoint at an index that those entries cover, and restart. Their
// logs now begin there, so they can only send the deposed one a whole database.
// Its log file then has no gap, but holds the wrong entries up to that index.
func TestDeposedLeadersEntriesDoNotComeBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, "ghost", "writer").start()
	writer := c.join("writer")
	writer.publish(t, 1)
	fillPastACheckpoint(t, writer, 510, c.voters)
	writer.fill(t, 400)

	deposed := c.leader()
	others := c.votersBut(deposed)
	old := others[0].saveDisk()
	ghost, session := c.joinThrough(deposed, "ghost")
	cut, err := c.links.Partition([]string{deposed.config.Name, "ghost"}, false)
	must(t, err)
	var unconfirmed sync.WaitGroup
	for range 400 {
		unconfirmed.Go(func() { session.kv.Put(within(t, time.Second), "never", "confirmed") })
	}
	unconfirmed.Wait()
	ghost.stop()
	want := writer.publish(t, 2).Generation
	fillPastACheckpoint(t, writer, 150, others)

	others[0].kill()
	others[1].kill()
	c.links.Heal(cut)
	for _, p := range others {
		p.start()
	}
	for _, p := range others {
		p.await("starting etcd")
	}
	// It was restarted to show its disk, and takes a checkpoint soon after. That
	// must come before the database does.
	heal := c.cut(deposed.config.Name, false)
	c.start()
	time.Sleep(time.Second)
	heal()
	others[1].kill()
	writer.fill(t, 1) // so that the deposed one has caught up, and has the longest log
	c.killAll()
	writer.stop()
	others[0].restoreDisk(old)
	if got := c.start().join("reader").generation(t); got != want {
		t.Fatalf("generation %d, want %d", got, want)
	}
}

// fill adds that many entries to the log.
func (c client) fill(t *testing.T, entries int) {
	for range entries {
		_, err := c.commit(patient(t), nil, []clientv3.Op{put("filler", true)}, nil)
		must(t, err)
	}
}

// fillPastACheckpoint takes a count that brings the voters' next one due. It
// does not insist, since on a busy machine that may have been taken early.
func fillPastACheckpoint(t *testing.T, writer client, entries int, voters []*process) {
	before := map[*process]string{}
	for _, p := range voters {
		before[p] = p.checkpoint()
	}
	writer.fill(t, entries)
	patience := within(t, 10*time.Second)
	for _, p := range voters {
		for p.checkpoint() == before[p] && patience.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// joinThrough joins again until chance gives the node a session with that voter.
func (c *cluster) joinThrough(p *process, name string) (client, *session) {
	for {
		node := c.join(name)
		if s, _ := node.current.get(); s != nil && strings.HasSuffix(s.conn.Target(), p.config.Name) {
			return node, s
		}
		node.stop()
	}
}
