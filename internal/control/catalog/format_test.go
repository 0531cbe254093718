package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestPublishIsRefusedWhileAMemberRunsAnOlderVersion(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	must(t, a.updateFleet(ctx, nil, func(*reading) ([]clientv3.Op, error) {
		return []clientv3.Op{put(memberKey("laggard"), Member{Name: "laggard", Format: oldestFormat})}, nil
	}))
	if _, err := a.Publish(ctx, spec(2), newSnapshot(), twoNodes); err == nil || !strings.Contains(err.Error(), "older version of forktree (laggard)") {
		t.Fatalf("the publish ended with %v", err)
	}
	must(t, a.RemoveNode(ctx, Command{}, "laggard"))
	a.publish(t, 2)
}

func TestPublishIsRefusedWhileAMemberCannotRunReplicas(t *testing.T) {
	t.Parallel()
	view := View{Members: []Member{{Name: "laggard", Format: 2}}}
	if err := view.CheckFormats(); !errors.Is(err, ErrOldMembers) {
		t.Errorf("the check ended with %v", err)
	}
}

// storedBy returns a function's record as a format up to 2 stored it: with no checksum, and in a list only if it needs a format.
func storedBy(needs int, m snapshot.Manifest) string {
	record := fmt.Sprintf(`{"spec":{"name":"f","quota":7},"generation":1,"stored":["a","b"],"minted":7,"main":1,"format":%d,"manifest":%s}`,
		needs, encode(m.Marshal()))
	if needs > 0 {
		return "[" + record + "]"
	}
	return record
}

func TestRecordsOfEarlierFormatsOpenAndNeedNoNewerOneWhenRewritten(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	for needs := range 2 {
		m := newSnapshot()
		must(t, a.putRaw(t, functionKey("f"), storedBy(needs, m)))
		eventually(t, "the record", func() bool { return a.View().Functions["f"].Snapshot.ID() == m.ID() })
		must(t, a.SetStored(ctx, "f", m.ID(), []string{"a", "b"}, []string{"a", "c"}))
		if f := a.View().Functions["f"]; f.Spec.Quota != 7 || f.Minted != 7 || f.Stored[1] != "c" || a.View().neededFormat() != oldestFormat {
			t.Errorf("the record is %+v", f)
		}
	}
}

// asFormat3 stores function f as release 0.3 would have.
func (c client) asFormat3(t *testing.T) {
	f := c.View().Functions["f"]
	f.Format, f.Outgoing = 3, nil
	must(t, c.updateFleet(patient(t), nil, func(*reading) ([]clientv3.Op, error) {
		return []clientv3.Op{putFunction(functionKey("f"), f)}, nil
	}))
}

// Formats 2 and 3 refuse a record only if it is in a list, and names a higher format.
func TestNoEarlierFormatCanRewriteWhatThisOneHasAdded(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	a.publish(t, 1)
	a.publish(t, 2)
	mustBeGuarded := func(after string) {
		var list [1]struct{ Format int }
		if err := json.Unmarshal([]byte(a.getRaw(t, functionKey("f"))), &list); err != nil || list[0].Format <= 3 {
			t.Errorf("after %s, the record has the format %d (%v)", after, list[0].Format, err)
		}
	}
	for name, change := range map[string]func(){
		"a release":  func() { a.publish(t, 3) },
		"a rollback": func() { must(t, a.Rollback(ctx, Command{}, "f")) },
		"a change of traffic": func() {
			must(t, a.SetTraffic(ctx, Command{}, "f", map[int64]int{a.View().Functions["f"].Former: 100}))
		},
		"a renewal": func() {
			renewal := Rollout{Since: math.MaxInt64, Renews: a.View().Functions["f"].Snapshot.ID()}
			_, err := a.PublishSince(ctx, math.MaxInt64, spec(2), newSnapshot(), twoNodes, renewal)
			must(t, err)
		},
	} {
		a.asFormat3(t)
		change()
		mustBeGuarded(name)
	}
	a.publish(t, 4)
	must(t, a.Rollback(ctx, Command{}, "f"))
	mustBeGuarded("a release and its rollback")
}

func TestRollbackOrSetDuringAnUpgradeEndsNoOlderMember(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	a.publish(t, 1)
	a.publish(t, 2)
	must(t, a.putRaw(t, memberKey("laggard"), encode(Member{Name: "laggard", Format: 3})))
	a.asFormat3(t)
	must(t, a.Rollback(ctx, Command{}, "f"))
	_, err := a.Adjust(ctx, Command{}, "f", Adjustment{Values: map[string]int{"quota": 9}})
	must(t, err)
	if needed := a.View().neededFormat(); needed != 3 {
		t.Errorf("members need format %d", needed)
	}
}
