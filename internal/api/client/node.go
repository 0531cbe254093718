package client

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/identity"
)

// A Node talks to one node's control port, and never to another.
type Node struct {
	URL string
	apiv1.FleetServiceClient
	apiv1.NodeServiceClient
	apiv1.ReleaseServiceClient
	apiv1.AuthorServiceClient
	apiv1.OperatorServiceClient
}

// NewNode returns a client of the control port at url. Over https it accepts
// only the cluster that the token belongs to.
func NewNode(url, apiToken string) *Node {
	httpClient := &http.Client{Transport: newBearer(url, apiToken)}
	return &Node{
		URL:                   url,
		FleetServiceClient:    apiv1.NewFleetServiceClient(httpClient, url),
		NodeServiceClient:     apiv1.NewNodeServiceClient(httpClient, url),
		AuthorServiceClient:   apiv1.NewAuthorServiceClient(httpClient, url),
		OperatorServiceClient: apiv1.NewOperatorServiceClient(httpClient, url),
		ReleaseServiceClient:  apiv1.NewReleaseServiceClient(httpClient, url),
	}
}

// ping makes the cheapest call there is.
func (n *Node) ping(ctx context.Context, patience time.Duration) (stopping bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	response, err := n.Functions(ctx, &apiv1.FunctionsRequest{})
	return response.GetStopping(), err
}

// A bearer adds the token to requests.
type bearer struct {
	token string
	next  http.RoundTripper
}

// plain is shared, so that idle connections do not pile up. It ignores proxy
// settings, since a proxy would see the token.
var plain = &http.Transport{
	DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
	MaxIdleConnsPerHost: 4,
	IdleConnTimeout:     30 * time.Second,
}

func newBearer(url, token string) bearer {
	if !strings.HasPrefix(url, "https:") {
		return bearer{token, plain}
	}
	secure := plain.Clone()
	var err error
	if secure.TLSClientConfig, err = identity.APIClientTLS(token); err != nil {
		secure.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, err }
	}
	return bearer{token, secure}
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}
