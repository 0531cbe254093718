package catalog

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
)

// refusalTime is long enough for two tries at catching up from peers.
const refusalTime = 6 * time.Second

// restart opens a client at its own address, with a file of peers and only the first voter to join.
func (c *cluster) restart(ctx context.Context, name, peersFile string) (client, error) {
	config := nodeConfig{Name: name, Addr: c.addrs[name], Token: c.token, Links: c.path, Join: []string{c.addrs["v0"]}, PeersFile: peersFile}
	catalog, peers, err := config.open(ctx, slog.New(slog.DiscardHandler))
	if err == nil {
		c.t.Cleanup(client{catalog, peers}.stop)
	}
	return client{catalog, peers}, err
}

// withMemory joins, and returns once the node's file names that many peers.
func (c *cluster) withMemory(name string, peers int) (_ client, file string) {
	file = filepath.Join(c.t.TempDir(), "peers.json")
	node, err := c.restart(patient(c.t), name, file)
	must(c.t, err)
	eventually(c.t, "the file of peers", func() bool { return len(recall(file).Peers) == peers })
	return node, file
}

// When a fleet starts together, its nodes hang up on each other until they have caught up.
func TestNodeAsksOnlyAFewOfManyPeersThatDoNotAnswer(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	var asked atomic.Int32
	var addrs []string
	for range 5 * peersSampled {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer listener.Close()
		addrs = append(addrs, listener.Addr().String())
		go func() {
			if conn, err := listener.Accept(); err == nil {
				asked.Add(1)
				conn.Close()
			}
		}()
	}
	if _, err := a.pollPeers(patient(t), addrs); err == nil || asked.Load() == 0 || asked.Load() > peersSampled {
		t.Errorf("%d of %d were asked, and the poll gave %v", asked.Load(), len(addrs), err)
	}
}

func TestNodeCatchesUpFromPeersButGetsNoRightWithoutEtcd(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "stale", "current").start()
	stale, current := c.join("stale"), c.join("current")
	a, file := c.withMemory("a", 3)
	a.publish(t, 5)
	a.stop()
	eventually(t, "the first release", func() bool { return stale.View().Functions["f"].Generation == 1 })
	heal := c.cut("stale", false)
	newer := current.publish(t, 5)
	c.killAll()
	heal()

	a, err := c.restart(patient(t), "a", file)
	must(t, err)
	if view := a.View(); view.Functions["f"].Generation != newer.Generation || len(view.Parcels) > 0 || a.Registered() {
		t.Fatalf("without etcd the view has %+v", view)
	}
	wantError(t, a.Ping(within(t, 100*time.Millisecond)), context.DeadlineExceeded)

	c.start()
	eventually(t, "its rights", func() bool { return a.View().Rights("f") == 5 })
	newest := current.publish(t, 5)
	eventually(t, "the next release", func() bool { return a.View().Functions["f"].Generation == newest.Generation })
}

func TestNodeDoesNotCatchUpFromAFewThatAreCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "b", "c", "d").start()
	c.join("b")
	c.join("c")
	d := c.join("d")
	a, file := c.withMemory("a", 4)
	a.stop()
	id, err := c.links.Partition([]string{"a", "b"}, false)
	must(t, err)
	d.publish(t, 5)
	c.killAll()
	if _, err := c.restart(within(t, 2*refusalTime), "a", file); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with one stale peer of four: %v", err)
	}
	c.links.Heal(id)
	a, err = c.restart(patient(t), "a", file)
	if must(t, err); a.View().Functions["f"].Generation != 1 {
		t.Fatalf("the view has %+v", a.View())
	}
}

func TestNodeDoesNotGoBackToWhatItsPeersKnow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "a", "b", "c").start()
	b, other := c.join("b"), c.join("c")
	a, file := c.withMemory("a", 3)
	eventually(t, "all members", func() bool { return len(b.View().Members)+len(other.View().Members) == 8 })
	id, err := c.links.Partition([]string{"b", "c"}, false)
	must(t, err)
	a.publish(t, 5)
	eventually(t, "the file of peers", func() bool { return recall(file).Revision == a.FleetRevision() })
	a.stop()
	c.killAll()
	c.links.Heal(id)
	if _, err := c.restart(within(t, refusalTime), "a", file); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with peers that missed its own release: %v", err)
	}

	// It is the revision in the file that holds it back, and nothing else.
	must(t, os.WriteFile(file, []byte(encode(remembered{Peers: recall(file).Peers})), 0o600))
	_, err = c.restart(patient(t), "a", file)
	must(t, err)
}
