package api

import (
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

func TestNodeIsALaggardUntilItHasHeardAndServesNothingElse(t *testing.T) {
	unkept, forgotten := snapshot.ID{1}, snapshot.ID{2}
	fn := catalog.Function{Spec: manifest.New("f"), Main: 9, Written: 50, Previous: []catalog.Publication{{Snapshot: unkept, Generation: 3}}}
	main := fn.Snapshot.ID().String()
	for _, c := range []struct {
		state *apiv1.FunctionState
		want  string
	}{
		{&apiv1.FunctionState{Heard: 50, Serves: []string{main}}, ""},
		{&apiv1.FunctionState{Heard: 50}, ""},
		{&apiv1.FunctionState{Heard: 49}, "a has not heard of the last change to f"},
		{nil, "a has not heard of the last change to f"},
		{&apiv1.FunctionState{Heard: 50, Serves: []string{main, unkept.String()}}, "a still serves revision 3 of f"},
		{&apiv1.FunctionState{Heard: 50, Serves: []string{forgotten.String()}}, "a still serves snapshot 020000000000 of f"},
	} {
		got := ""
		for _, laggard := range laggardsOf(fn, []*apiv1.NodeStatusResponse{{Name: "a", Functions: map[string]*apiv1.FunctionState{"f": c.state}}}) {
			got += laggard.Text
		}
		if got != c.want {
			t.Errorf("for %v: %q, want %q", c.state, got, c.want)
		}
	}
}
