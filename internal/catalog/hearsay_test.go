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
