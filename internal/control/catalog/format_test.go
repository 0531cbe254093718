package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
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

// Format 2 refuses a record only if it is in a list, and names a higher format.
func TestFormat2CannotRewriteWhatThisOneHasPublished(t *testing.T) {
	t.Parallel()
	a := newCluster(t, 1, 0).start().join("a")
	a.publish(t, 1)
	a.publish(t, 2)
	must(t, a.Rollback(patient(t), Command{}, "f"))
	var list [1]struct{ Format int }
	if err := json.Unmarshal([]byte(a.getRaw(t, functionKey("f"))), &list); err != nil || list[0].Format <= 2 {
		t.Errorf("it reads the format %d (%v)", list[0].Format, err)
	}
}
