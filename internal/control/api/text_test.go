package api

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

func TestAnswerThatQuotesABrokenLetterArrives(t *testing.T) {
	broken := "Сервис"[:3]
	type request = connect.Request[apiv1.StatusRequest]
	server := httptest.NewServer(connect.NewUnaryHandler("/test/Status", func(context.Context, *request) (*connect.Response[apiv1.StatusResponse], error) {
		return connect.NewResponse(&apiv1.StatusResponse{Nodes: []*apiv1.NodeStatusResponse{{
			UnreachableSites: []string{broken}, Functions: map[string]*apiv1.FunctionState{"f": {LastFailure: broken}},
		}}}), nil
	}, handling(maxRequestBytes)))
	defer server.Close()
	client := connect.NewClient[apiv1.StatusRequest, apiv1.StatusResponse](server.Client(), server.URL+"/test/Status")
	answer, err := client.CallUnary(t.Context(), &request{Msg: &apiv1.StatusRequest{}})
	if err != nil || !strings.HasPrefix(answer.Msg.Nodes[0].Functions["f"].LastFailure, "С") {
		t.Errorf("got %v, %v", answer, err)
	}
}
