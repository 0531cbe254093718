package catalog

import "testing"

func TestBeginWaitsForANodeThatHasJustJoined(t *testing.T) {
	t.Parallel()
	etcd := systemEtcd(t)
	member := newRelay(t, etcd)
	first := joinExternal(t, "first", member.addr)
	member.fail() // so its watch lags
	joinExternal(t, "second", etcd)
	if _, err := first.Begin(within(t, minPatience)); err == nil && len(first.View().Members) < 2 {
		t.Fatal("a command began on a view that lacks the second node")
	}
}
