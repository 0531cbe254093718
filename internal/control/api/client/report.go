package client

import (
	"context"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Report says what a function's requests have lost, and why.
func (c *Client) Report(ctx context.Context, request *apiv1.ReportRequest) (*apiv1.ReportResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.ReportResponse, error) {
		return apiv1.NewReportServiceClient(n.http, n.URL).Report(ctx, request)
	})
}

// FindRequest looks an id up in the nodes' request logs.
func (c *Client) FindRequest(ctx context.Context, id string) (*apiv1.FindRequestResponse, error) {
	return anyNode(ctx, c, func(ctx context.Context, n *Node) (*apiv1.FindRequestResponse, error) {
		return apiv1.NewReportServiceClient(n.http, n.URL).FindRequest(ctx, &apiv1.FindRequestRequest{Id: id})
	})
}
