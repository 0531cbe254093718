package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestObjectionsToACatalog(t *testing.T) {
	known := past{Revision: 10, Epochs: lineage{"a"}, Commands: []mark{{"deploy", 8}}}
	running := known
	running.running = true
	kept := map[string]int64{"deploy": 8}
	for name, test := range map[string]struct {
		past  past
		found finding
		want  string // in the objection
	}{
		"the same":                        {known, finding{revision: 10, epochs: lineage{"a"}, receipts: kept}, ""},
		"empty":                           {known, finding{revision: 1, blank: true}, "is empty"},
		"another":                         {known, finding{revision: 99, epochs: lineage{"b"}, forgotten: 50}, "not the one"},
		"older":                           {known, finding{revision: 9, epochs: lineage{"a"}, receipts: kept}, "older"},
		"older, and written to since":     {known, finding{revision: 99, epochs: lineage{"a"}}, "older"},
		"no trace of the command is left": {known, finding{revision: 99, epochs: lineage{"a"}, forgotten: 8}, "half a million"},
		"only a page has the command":     {known, finding{revision: 99, epochs: lineage{"a"}, forgotten: 8, receipts: kept}, ""},
		"replaced":                        {known, finding{revision: 5, epochs: lineage{"a", "b"}}, ""},
		"replaced under a running node":   {running, finding{revision: 99, epochs: lineage{"a", "b"}, forgotten: 8}, "restart"},
		"replaced with nothing lost":      {running, finding{revision: 11, epochs: lineage{"a", "b"}, receipts: kept}, ""},
		"the one that was replaced":       {past{Revision: 5, Epochs: lineage{"a", "b"}}, finding{revision: 99, epochs: lineage{"a"}}, "loss=b"},
		"a new node":                      {past{}, finding{revision: 1, blank: true}, ""},
		"an upgrade":                      {past{Revision: 10, hasData: true}, finding{revision: 10}, ""},
		"an upgrade to an older one":      {past{Revision: 10}, finding{revision: 9}, "loss=unnamed"},
		"snapshots of no known catalog":   {past{hasData: true}, finding{revision: 99, epochs: lineage{"b"}, blank: true}, "is empty"},
	} {
		if err := test.past.objection(test.found); (err == nil) != (test.want == "") || !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

// A resident is a node that keeps its folder from one start to the next.
type resident struct {
	cluster *cluster
	nodeConfig
}

func (c *cluster) resident(name string) *resident {
	config := nodeConfig{Name: name, Addr: c.addrs[name], Token: c.token, Links: c.path, PeersFile: filepath.Join(c.t.TempDir(), "peers.json")}
	for _, p := range c.voters {
		config.Join = append(config.Join, p.config.Addr)
	}
	return &resident{c, config}
}

// start returns once etcd has confirmed the node, or the node has ended.
func (r *resident) start() (client, error) {
	t := r.cluster.t
	catalog, peers, err := r.open(patient(t), slog.New(slog.DiscardHandler))
	if err != nil {
		return client{}, err
	}
	node := client{catalog, peers}
	t.Cleanup(node.stop)
	eventually(t, "the node to join or end", func() bool { return node.following.Load() || node.Err() != nil })
	if err = node.Err(); err != nil {
		node.stop()
	}
	return node, err
}

func (r *resident) mustStart() client {
	r.cluster.t.Helper()
	node, err := r.start()
	must(r.cluster.t, err)
	return node
}

// restartOn brings a lone voter back on another disk.
func (c *cluster) restartOn(files disk) {
	c.voters[0].kill()
	c.voters[0].restoreDisk(files)
	c.voters[0].start()
	c.voters[0].await("starting etcd")
}

// The catalog's revision has passed the node's by the time that the node starts.
func TestStartingNodeRefusesACatalogThatLacksWhatItKnew(t *testing.T) {
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 0, "a").start()
			a := c.resident("a")
			c.join("other").stop() // it notes nothing, so it will vouch for any disk
			bad := map[string]disk{"old": c.voters[0].saveDisk()}[name]
			node := a.mustStart() // whom that disk does not wait for
			want := node.publish(t, 1).Snapshot.ID()
			node.stop()
			c.killAll()
			good := c.voters[0].saveDisk()
			c.restartOn(bad)
			other := c.join("other")
			for range 5 {
				other.publish(t, 1)
			}
			other.stop()
			for range 2 { // as a service manager would
				_, err := a.start()
				wantError(t, err, ErrRolledBack)
			}
			c.restartOn(good)
			defer c.joinSoon("other")() // this disk lacks the last answer too
			if got := a.mustStart().View().Functions["f"].Snapshot.ID(); got != want {
				t.Fatalf("with the right disk back, the snapshot is %s, want %s", got, want)
			}
		})
	}
}

func TestLossThatOneNodeAcceptsHoldsForAllAndOnlyOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "b").start()
	a, b := c.resident("a"), c.resident("b")
	first, second := a.mustStart(), b.mustStart()
	first.publish(t, 1)
	must(t, second.AwaitFleet(patient(t), first.FleetRevision()))
	first.stop()
	second.stop()
	c.restartOn(nil)

	_, err := a.start()
	wantError(t, err, ErrRolledBack)
	_, a.AcceptLoss, _ = strings.Cut(err.Error(), "--accept-catalog-loss=")
	first = a.mustStart()
	second = b.mustStart()
	if len(first.View().Functions)+len(second.View().Functions) > 0 {
		t.Fatal("a lost function is still shown")
	}
	first.stop()
	second.stop()
	c.restartOn(nil)
	_, err = a.start() // with the flag left in place
	wantError(t, err, ErrRolledBack)
}

func TestFolderWithSnapshotsJoinsNoCatalogThatIsBlank(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a").start()
	a := c.resident("a")
	a.HasData = true
	_, err := a.start()
	wantError(t, err, ErrRolledBack)
	c.join("other").publish(t, 1)
	a.mustStart()
}

func TestDamagedNoteOfTheCatalogCountsAsNone(t *testing.T) {
	path, r := filepath.Join(t.TempDir(), "peers.json"), remembered{Revision: 17, Epochs: lineage{"a"}}
	r.Sum = r.sum()
	must(t, os.WriteFile(path, []byte(strings.Replace(encode(r), "17", "97", 1)), 0o600))
	if got := recall(path); got.Revision != 0 {
		t.Fatalf("recalled %+v", got)
	}
}

// The voter that is left had missed a release, whose number is then given out again.
func TestNodeThatWasAwayDuringARecoveryStopsAndThenFollows(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0, "away")
	for _, p := range c.voters {
		p.config.PeersFile = filepath.Join(p.config.Dir, "peers.json")
	}
	away := c.start().resident("away")
	node := away.mustStart()
	node.publish(t, 1)
	c.voters[2].kill()
	c.start() // so that it surely has the first release
	c.voters[2].kill()
	node.publish(t, 1)
	heal := c.cut("away", false)
	c.killAll()
	for i, p := range c.voters {
		if p.config.Recover = i > 0; i < 2 {
			p.restoreDisk(nil)
		}
	}
	operator := c.start().join("operator")
	want := operator.publish(t, 1).Snapshot.ID()
	for i := range 30 {
		must(t, operator.PutScaleOut(patient(t), ScaleOut{ID: fmt.Sprint(i), Function: "f"}))
	}
	heal()
	eventually(t, "the node to stop", func() bool { return errors.Is(node.Err(), ErrRolledBack) })
	node.stop()
	if got := away.mustStart().View().Functions["f"].Snapshot.ID(); got != want {
		t.Fatalf("the snapshot is %s, want %s", got, want)
	}
}

func TestVoterRefusesABackupThatWasCopiedOverItsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0).start()
	lone := c.voters[0]
	lone.kill()
	backup := lone.saveDisk()
	c.start().join("a").publish(t, 1)
	lone.kill()
	mixed := lone.saveDisk()
	for path, content := range backup {
		mixed[path] = content
	}
	lone.restoreDisk(mixed)
	lone.start()
	eventually(t, "the voter to start or stop", func() bool { return lone.isOpen() || strings.Contains(lone.output(), "stopped:") })
	if !strings.Contains(lone.output(), "more than one state of etcd") {
		t.Fatal("the voter did not object")
	}
}

func TestNodeRefusesAnOlderCatalogThatHasSinceForgottenItsCommands(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a").start()
	a := c.resident("a")
	c.join("other").stop() // it notes nothing, so it will vouch for any disk
	old := c.voters[0].saveDisk()
	node := a.mustStart() // whom that disk does not wait for
	node.publish(t, 1)
	node.stop()
	c.restartOn(old)
	other := c.join("other")
	for range 10 {
		other.publish(t, 1)
	}
	must(t, other.forgetOldCommands(2))
	_, err := a.start()
	wantError(t, err, ErrRolledBack)
}

// The nodes left after different commands, so theirs lie at the start, the middle and the end of pages.
func TestNodesReturnToACatalogThatHasSinceForgottenTheirCommands(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c", "d", "e", "f"}
	c := newCluster(t, 1, 0, names...).start()
	other := c.join("other")
	var away []*resident
	for i, name := range names {
		other.publish(t, 1)
		away = append(away, c.resident(name))
		away[i].mustStart().stop()
		if i%3 == 2 {
			other.publish(t, 1)
			must(t, other.forgetOldCommands(1+i%2))
		}
	}
	other.publish(t, 1)
	must(t, other.forgetOldCommands(2))
	for _, node := range away {
		node.mustStart()
	}
}

// As when a node has been started once before its flags were set.
func TestNodeWhoseCatalogWasNeverUsedJoinsAnother(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a").start()
	a := c.resident("a")
	join := a.Join
	a.Join, a.Dir = nil, t.TempDir()
	a.mustStart().stop()
	a.Join = join
	a.mustStart()
}

func TestHistoryKeepsOnlyItsNewestPages(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "early", "late").start()
	other, early, late := c.join("other"), c.resident("early"), c.resident("late")
	leave := func(node *resident) {
		other.publish(t, 1)
		node.mustStart().stop()
		other.publish(t, 1)
		must(t, other.forgetOldCommands(1))
	}
	leave(early)
	for batch := range pagesKept / 64 {
		var pages []clientv3.Op // their keys sort before those of real pages, but they are newer
		for i := range 64 {
			pages = append(pages, put(fmt.Sprintf("%s-%d-%d", pageKey(0), batch, i), page{}))
		}
		_, err := other.commit(patient(t), nil, pages, nil)
		must(t, err)
	}
	leave(late)
	if pages, err := other.allButNewest(patient(t), historyPrefix, 0); len(pages) != pagesKept {
		t.Errorf("%d pages are left, want %d: %v", len(pages), pagesKept, err)
	}
	late.mustStart()
	_, err := early.start()
	wantError(t, err, ErrRolledBack)
}
