package catalog

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestPublishIsRefusedWhileAMemberRunsAnOlderVersion(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	a.publish(t, 1)
	must(t, a.updateFleet(ctx, nil, func(*reading) ([]clientv3.Op, error) {
		return []clientv3.Op{clientv3.OpPut(memberKey("laggard"), `{"name":"laggard","site":"s","peer_addr":"127.0.0.1:1","room":1}`)}, nil
	}))
	if _, err := a.Publish(ctx, spec(2), newSnapshot(), twoNodes); err == nil || !strings.Contains(err.Error(), "older version of forktree (laggard)") {
		t.Fatalf("the publish ended with %v", err)
	}
	must(t, a.RemoveNode(ctx, Command{}, "laggard"))
	a.publish(t, 2)
}

// Such a node lacks an import that the SDK's modules need, but can still read what is published once it has gone.
func TestPublishIsRefusedWhileAMemberCannotRunTheSDKsModules(t *testing.T) {
	t.Parallel()
	view := View{Members: []Member{{Name: "laggard", Format: 1}}}
	if err := view.CheckFormats(); !errors.Is(err, ErrOldMembers) {
		t.Errorf("the check ended with %v", err)
	}
	named := spec(1)
	named.Hosts = []string{"shop.example.com"}
	if needed := formatFor(named); needed != 1 {
		t.Errorf("a host name needs format %d", needed)
	}
}

func TestPublishIsRefusedWhileAMemberCannotRunReplicas(t *testing.T) {
	t.Parallel()
	view := View{Members: []Member{{Name: "laggard", Format: 2}}}
	if err := view.CheckFormats(); !errors.Is(err, ErrOldMembers) {
		t.Errorf("the check ended with %v", err)
	}
}

// Every older version reads a record as one object before it changes it.
func TestOlderVersionsCannotRewriteSettingsThatTheyWouldLose(t *testing.T) {
	t.Parallel()
	a, ctx := newCluster(t, 1, 0).start().join("a"), patient(t)
	expect := func(when string, readable bool) {
		t.Helper()
		r, err := a.read(ctx, functionKey("f"))
		must(t, err)
		if err := json.Unmarshal(r.get(functionKey("f")).Value, &struct{}{}); (err == nil) != readable {
			t.Errorf("%s an older version reads the record with the error %v", when, err)
		}
	}
	a.publish(t, 1)
	expect("with only its own settings", true)
	named := spec(1)
	named.Hosts = []string{"shop.example.com"}
	_, err := a.Publish(ctx, named, newSnapshot(), twoNodes)
	must(t, err)
	expect("with a host name", false)
	must(t, a.Rollback(ctx, Command{}, "f"))
	expect("after a rollback, which keeps the name,", false)
	if f := a.View().Functions["f"]; len(f.Spec.Hosts) != 1 || f.Main != 1 {
		t.Errorf("this version reads %+v", f)
	}
	must(t, a.Delete(ctx, Command{}, "f"))
	expect("once the function is deleted", true)
}

// A fenced member does not hold a publish up, and may come back as old as it was.
func TestMemberThatCannotReadAFunctionIsLastToPlan(t *testing.T) {
	t.Parallel()
	view := View{
		Members:   []Member{{Name: "draining", Format: format, Draining: true}, {Name: "new", Format: format}, {Name: "old"}},
		Functions: map[string]Function{"plain": {}},
	}
	if last := strings.Join(view.LastToPlan(), " "); last != "draining" {
		t.Errorf("while all can read every record, and so must rank alike, the last are %q", last)
	}
	view.Functions["server"] = Function{Format: settingsFormat}
	if last := strings.Join(view.LastToPlan(), " "); last != "draining old" {
		t.Errorf("the last are %q", last)
	}
}
