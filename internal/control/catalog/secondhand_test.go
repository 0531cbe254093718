package catalog

import (
	"errors"
	"syscall"
	"testing"
)

func TestNodeThatAloneLosesEtcdFollowsThroughAPeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0, "odd", "peer").start()
	odd, peer := c.join("odd"), c.join("peer")
	eventually(t, "all members", func() bool { return len(odd.View().Members) == 3 })
	cut, err := c.links.Partition([]string{"odd"}, false, "peer")
	must(t, err)
	for range 2 {
		want := peer.publish(t, 2).Generation
		eventually(t, "the release", func() bool { return odd.View().Functions["f"].Generation == want })
	}
	eventually(t, "the node to know that it is cut off", odd.CutOff)

	c.links.Heal(cut)
	must(t, odd.Ping(patient(t)))
	eventually(t, "the node to have etcd again", func() bool { return !odd.CutOff() })

	_, err = c.links.Partition([]string{"odd"}, false, "peer")
	must(t, err)
	must(t, peer.RemoveNode(patient(t), Command{}, "odd"))
	eventually(t, "the node to hear of its removal", func() bool { return errors.Is(odd.Err(), ErrRemoved) })
}

func TestEtcdCannotSpareAVoterWhileAnothersIsFrozen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0).start()
	node, followers := c.join("node"), c.votersBut(c.leader())
	spared := followers[0].config.Name
	eventually(t, "three sound voters", func() bool { return node.CanSpare(patient(t), spared) == nil })
	must(t, syscall.Kill(followers[1].etcdPID(), syscall.SIGSTOP))
	if node.CanSpare(patient(t), spared) == nil {
		t.Fatal("a frozen etcd counts as sound")
	}
}

// cutFromEtcd returns a node that has given up on etcd and follows the other.
func cutFromEtcd(t *testing.T) (c *cluster, odd, peer client, heal func()) {
	c = newCluster(t, 1, 0, "odd", "peer", "operator").start()
	odd, peer = c.join("odd"), c.join("peer")
	eventually(t, "all members", func() bool { return len(odd.View().Members) == 3 })
	cut, err := c.links.Partition([]string{"odd"}, false, "peer")
	must(t, err)
	eventually(t, "the node to follow its peer", odd.CutOff)
	return c, odd, peer, func() { c.links.Heal(cut) }
}

// After a recovery, most nodes hear of the new epoch from a peer just before etcd answers them.
func TestNewsOfAnEpochStopsOnlyANodeThatStaysWithoutEtcd(t *testing.T) {
	for name, want := range map[string]error{"etcd answers": nil, "it does not": ErrRolledBack} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, odd, peer, heal := cutFromEtcd(t)
			peer.publish(t, 1)
			operator := c.resident("operator")
			operator.mustStart().stop()
			operator.AcceptLoss = peer.past().Epochs.current()
			operator.mustStart()
			eventually(t, "the news", func() bool { return !odd.CutOff() || odd.Err() != nil })
			if want == nil {
				heal()
			}
			eventually(t, "the node to follow or stop", func() bool { return odd.following.Load() || odd.Err() != nil })
			if !errors.Is(odd.Err(), want) {
				t.Fatalf("the node's end is %v, want %v", odd.Err(), want)
			}
		})
	}
}

// The records take over 10 s to pass.
func TestNodeWithoutEtcdFollowsOverASlowLink(t *testing.T) {
	t.Parallel()
	c, odd, peer, _ := cutFromEtcd(t)
	must(t, c.links.SetNodeRate("odd", 1))
	must(t, peer.PutSecret(patient(t), Command{}, "large", make([]byte, 800<<10)))
	want := peer.publish(t, 2).Generation
	eventually(t, "the release", func() bool { return odd.View().Functions["f"].Generation == want })
}
