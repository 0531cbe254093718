package catalog

import (
	"fmt"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestMembersHaveNumbersOfTheirOwn(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t, 1, 0).start(), patient(t)
	a, b := c.join("a"), c.join("b")
	r, err := a.read(ctx, numbersPrefix)
	must(t, err)
	taken := map[string]bool{}
	for _, record := range r.records[numbersPrefix] {
		taken[string(record.Key)] = true
	}
	var others []clientv3.Op // which fill the first block
	for number := range numbersBlock {
		if key, name := fmt.Sprint(numbersPrefix, number), fmt.Sprint("other", number); !taken[key] {
			others = append(others, put(key, name), put(memberKey(name), Member{Name: name, PeerAddr: a.peers.Addr(), Fenced: true}))
		}
	}
	for writes := range slices.Chunk(others, 100) {
		_, err := a.commit(ctx, nil, writes, nil)
		must(t, err)
	}
	had := b.Number()
	b.stop()
	if late := c.join("late").Number(); had == a.Number() || late < numbersBlock {
		t.Errorf("a has %d, b %d, and a node that found the first block full %d", a.Number(), had, late)
	}
	if again := c.join("b").Number(); again != had {
		t.Errorf("a restart took b from %d to %d", had, again)
	}
	must(t, a.RemoveNode(ctx, Command{}, "b"))
	if heir := c.join("heir").Number(); heir != had {
		t.Errorf("a new node took %d, and not the %d of a removed one", heir, had)
	}
}
