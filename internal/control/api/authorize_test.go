package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/audit"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/catalog/catalogtest"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/peer/wallclock"
	"github.com/forktree/forktree/internal/telemetry/event"
)

var mineOnly = access.Grant{Role: access.Admin, Functions: []string{"mine"}}

func TestRouteWithoutARuleIsServedToNobody(t *testing.T) {
	routes := &router{server: NewServer(Config{})}
	routes.Handle("/", welcome)
	if admits(newGuard("secret").operators(routes), "", http.Header{"Authorization": {"Bearer secret"}}) {
		t.Error("it was served")
	}
}

func TestLimitedTokenCannotChangeWhatItSharesWithOthers(t *testing.T) {
	limits := func(limits map[string]int) manifest.Server { return manifest.Server{ConnectionLimits: limits} }
	theirs := limits(map[string]int{"had:1": 50, "db:1": 50, "a.b": 50})
	view := catalog.ViewOf(map[string]catalog.Function{
		"mine":   {Spec: manifest.Function{Secrets: []string{"own", "shared"}, Priority: 3, Server: limits(map[string]int{"had:1": 5})}},
		"theirs": {Spec: manifest.Function{Secrets: []string{"shared"}, Server: theirs}},
	})
	deploy := func(host string, limit int) any {
		return &apiv1.DeployRequest{ManifestJson: fmt.Appendf(nil, `{"name":"mine","connection_limits":{%q:%d}}`, host, limit)}
	}
	for _, c := range []struct {
		procedure string
		request   any
		allowed   bool
	}{
		{apiv1.AuthorServiceSetSecretProcedure, &apiv1.SetSecretRequest{Name: "own"}, true},
		{apiv1.AuthorServiceSetSecretProcedure, &apiv1.SetSecretRequest{Name: "shared"}, false},
		{apiv1.ReleaseServiceSetProcedure, &apiv1.SetRequest{Function: "mine", Priority: new(int64(3))}, true},
		{apiv1.ReleaseServiceSetProcedure, &apiv1.SetRequest{Function: "mine", Priority: new(int64(4))}, false},
		{apiv1.ReleaseServiceSetProcedure, &apiv1.SetRequest{}, false},
		{apiv1.FleetServiceDeployProcedure, deploy("db:1", 50), true},
		{apiv1.FleetServiceDeployProcedure, deploy("db:1", 1), false},
		{apiv1.FleetServiceDeployProcedure, deploy("DB:1", 1), false},
		{apiv1.FleetServiceDeployProcedure, deploy("*.b:443", 1), false},
		{apiv1.FleetServiceDeployProcedure, deploy("*.b:444", 1), true},
		{apiv1.FleetServiceDeployProcedure, deploy("had:1", 5), true},
		{apiv1.FleetServiceDeployProcedure, deploy("had:1", 4), false},
		{apiv1.FleetServiceDeployProcedure, &apiv1.DeployRequest{ManifestJson: []byte(`{"name":"mine","NAME":"theirs"}`)}, false},
	} {
		if err := rules[c.procedure].check(mineOnly, view, c.request); (err == nil) != c.allowed {
			t.Errorf("%s %v: %v", c.procedure, c.request, err)
		}
	}
}

func TestAllotmentShowsALimitedTokenOnlyItsOwnClaim(t *testing.T) {
	e := &apiv1.Event{Kind: string(event.Allotted), Function: "mine", Reason: "mine gets 1; theirs gets 7"}
	if !newFilter(mineOnly, &catalog.View{}).apply(e.ProtoReflect()) || e.Reason != "mine gets 1" {
		t.Errorf("it sees %v", e)
	}
}

func TestAuditDetailsHoldNoValues(t *testing.T) {
	for request, want := range map[proto.Message]string{
		&apiv1.SetSecretRequest{Name: "key", Value: []byte("password"), Command: &apiv1.Command{Id: "1"}}: "name=key",
		&apiv1.RefreshRequest{Input: []byte("password"), TrafficPercent: new(int32(0))}:                   "traffic_percent=0",
		&apiv1.SetTrafficRequest{Percents: map[int32]int32{2: 10, 1: 90}}:                                 "percents=1:90,2:10",
		&apiv1.ScaleRequest{Hold: durationpb.New(time.Minute), Nodes: []string{"a", "b"}}:                 "hold=1m0s nodes=a,b",
	} {
		if got := detailsOf(request); got != want {
			t.Errorf("got %q; want %q", got, want)
		}
	}
}

func TestStrangersNeitherFloodTheAuditLogNorHideARevokedToken(t *testing.T) {
	s := NewServer(Config{Clock: &wallclock.Clock{}})
	request := httptest.NewRequest(http.MethodPost, apiv1.AuthorServiceDeleteFunctionProcedure, nil)
	for range 1000 {
		s.guard.refused(request, unknownCaller, errUnknownToken())
	}
	s.guard.refused(request, caller{name: "revoked"}, errUnknownToken())
	if entries := s.audit.Waiting(); len(entries) > 5*strangersBurst || entries[len(entries)-1].Token != "revoked" {
		t.Errorf("%d entries wait, of which the last is %+v", len(entries), entries[len(entries)-1])
	}
}

func TestAuditLogKeepsItsBoundInEtcd(t *testing.T) {
	store := catalogtest.Start(t, catalog.Member{Name: "here", Site: "s"})[0]
	entries := []audit.Entry{{Pool: audit.Changes, Token: "flood"}, {Pool: audit.Refusals, Token: "quiet"}}
	entries = append(entries, slices.Repeat([]audit.Entry{{Pool: audit.Refusals, Token: "flood"}}, audit.Refusals.Kept()*5/4)...)
	for i := range entries {
		entries[i].ID = audit.NewID(time.Unix(int64(i), 0))
	}
	for batch := range slices.Chunk(entries, 100) {
		if err := store.AppendAudit(t.Context(), batch); err != nil {
			t.Fatal(err)
		}
	}
	kept, err := store.AuditEntries(t.Context())
	if err != nil || len(kept) <= audit.Refusals.Kept() || len(kept) > 1+audit.Refusals.Kept()*11/10 {
		t.Fatalf("%d entries are kept: %v", len(kept), err)
	}
	if !slices.Equal(kept[:2], entries[:2]) || kept[len(kept)-1] != entries[len(entries)-1] {
		t.Errorf("the log runs from %v to %v", kept[:2], kept[len(kept)-1])
	}
}

func TestOthersEventsDoNotCrowdOutALimitedTokensOwn(t *testing.T) {
	store, events := catalogtest.Start(t, catalog.Member{Name: "here", Site: "s"})[0], &event.Log{}
	for _, function := range []string{"mine", "theirs", "theirs"} {
		events.Add(event.Event{Kind: event.Placed, Function: function})
	}
	s := NewServer(Config{Name: "here", Catalog: store.Catalog, Events: events})
	ctx := context.WithValue(t.Context(), callerKey{}, caller{Grant: mineOnly})
	tail, err := s.Tail(ctx, &apiv1.TailRequest{Filter: &apiv1.TailFilter{Events: true}, Last: 1})
	if err != nil || len(tail.Events) != 1 || tail.Events[0].Function != "mine" || tail.Missed != 0 {
		t.Errorf("got %v, %v", tail, err)
	}
}
