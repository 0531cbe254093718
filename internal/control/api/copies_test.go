package api

import (
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

func TestStatusNamesRevisionsThatAreShortOfCopies(t *testing.T) {
	view := &catalog.View{Members: []catalog.Member{{Name: "a1", Site: "a"}, {Name: "a2", Site: "a"}, {Name: "b1", Site: "b"}}}
	revision := catalog.Revision{Number: 1, Stored: []string{"a1", "b1"}} // what the catalog lists does not count
	for holders, want := range map[string]string{"": "cannot be given traffic", "a2": "only one stored copy", "a1 a2": "only one site", "a2 b1": ""} {
		status := &apiv1.StatusResponse{}
		for _, name := range strings.Fields(holders) {
			status.Nodes = append(status.Nodes, &apiv1.NodeStatusResponse{Name: name, Stored: []string{revision.Snapshot.ID().String()}})
		}
		fleet := newCensus(view, status, time.Time{}, "")
		if text, lost := fleet.shortOfCopies(revision); !strings.Contains(text, want) || (text == "") != (want == "") || lost != (holders == "") {
			t.Errorf("with copies on %q: %q, lost %v", holders, text, lost)
		}
	}
}
