package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/peer/identity"
)

// A laggingFleet has a node that is behind in so many of its answers.
type laggingFleet struct {
	apiv1.UnimplementedFleetServiceHandler
	answers atomic.Int64
}

func (f *laggingFleet) Functions(context.Context, *apiv1.FunctionsRequest) (*apiv1.FunctionsResponse, error) {
	return &apiv1.FunctionsResponse{}, nil
}

func (f *laggingFleet) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	if f.answers.Add(-1) < 0 {
		return &apiv1.StatusResponse{}, nil
	}
	return &apiv1.StatusResponse{Laggards: []*apiv1.Laggard{{Node: "a", MayServe: true, Text: "a still serves revision 1 of shop"}}}, nil
}

// serveFleet makes the test's commands talk to fleet.
func serveFleet(t *testing.T, fleet apiv1.FleetServiceHandler) {
	token := identity.NewToken()
	mux := http.NewServeMux()
	mux.Handle(apiv1.NewFleetServiceHandler(fleet))
	server := httptest.NewUnstartedServer(mux)
	var err error
	if server.TLS, err = identity.APIServerTLS(token); err != nil {
		t.Fatal(err)
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Setenv(apiEnv, server.URL)
	t.Setenv(apiTokenEnv, identity.APIToken(token))
}

func TestStatusFailsWhileANodeStaysBehind(t *testing.T) {
	fleet := &laggingFleet{}
	serveFleet(t, fleet)
	for answers, behind := range map[int64]bool{0: false, 1 << 20: true} {
		fleet.answers.Store(answers)
		var said strings.Builder
		cmd := statusCommand()
		cmd.SetArgs([]string{})
		cmd.SetOut(&said)
		cmd.SetErr(&said)
		if err := cmd.ExecuteContext(t.Context()); (err != nil) != behind || strings.Contains(said.String(), "a still serves") != behind {
			t.Errorf("with a node behind for %d answers, status gives %v and says:\n%s", answers, err, &said)
		}
	}
}

func TestStatusNamesANodeThatAloneLacksEtcd(t *testing.T) {
	var said strings.Builder
	printTroubles(&said, &apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{{Name: "a"}, {Name: "d", WithoutEtcd: true}}})
	if !strings.HasPrefix(said.String(), "d does not reach etcd") {
		t.Errorf("status says:\n%s", &said)
	}
}

// A fleetWithoutEtcd answers from what it last knew.
type fleetWithoutEtcd struct{ laggingFleet }

func (*fleetWithoutEtcd) Status(context.Context, *apiv1.StatusRequest) (*apiv1.StatusResponse, error) {
	return &apiv1.StatusResponse{CatalogError: "no leader"}, nil
}

func TestListAndDescribeWarnThatEtcdDoesNotAnswer(t *testing.T) {
	serveFleet(t, &fleetWithoutEtcd{})
	for cmd, args := range map[*cobra.Command][]string{listCommand(): {}, describeCommand(): {"shop"}} {
		var warned strings.Builder
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(&warned)
		_ = cmd.ExecuteContext(t.Context()) // describe finds no such function
		if !strings.Contains(warned.String(), "may be out of date") {
			t.Errorf("%s says:\n%s", cmd.Name(), &warned)
		}
	}
}
