package client

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func TestLostAnswerAdvisesARepeatOnlyWhereThatIsSafe(t *testing.T) {
	lost := []string{apiv1.ReleaseServiceSetTrafficProcedure, apiv1.ReleaseServiceAddWindowProcedure, apiv1.ReleaseServiceRefreshProcedure}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.Contains(lost, r.URL.Path) {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", "application/proto")
	}))
	defer server.Close()
	c := &Client{since: 1, nodes: []*Node{{
		URL:                  server.URL,
		FleetServiceClient:   apiv1.NewFleetServiceClient(server.Client(), server.URL),
		NodeServiceClient:    apiv1.NewNodeServiceClient(server.Client(), server.URL),
		ReleaseServiceClient: apiv1.NewReleaseServiceClient(server.Client(), server.URL),
	}}}
	advises := func(want string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("no %q in: %v", want, err)
			}
		}
	}
	advises("run the command again")(c.SetTraffic(t.Context(), "shop", map[int32]int32{1: 100}))
	advises("name the revision")(c.Rollback(t.Context(), "shop"))
	advises("--id tour")(c.AddWindow(t.Context(), &apiv1.Window{Id: "tour"}))
	advises("only if `forktree revisions`")(c.Refresh(t.Context(), &apiv1.RefreshRequest{Function: "shop"}, nil))
}
