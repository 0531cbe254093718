package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/peer/identity"
)

// A Node talks to one node's control port, and never to another.
type Node struct {
	URL  string
	http *http.Client
	apiv1.AccessServiceClient
	apiv1.FleetServiceClient
	apiv1.NodeServiceClient
	apiv1.ReleaseServiceClient
	apiv1.AuthorServiceClient
	apiv1.OperatorServiceClient
}

// NewNode returns a client of the control port at url. It speaks TLS whatever
// the scheme, and sends the token only to a node of that token's cluster.
func NewNode(url, apiToken string) *Node {
	httpClient := &http.Client{Transport: bearer{apiToken, transportFor(apiToken)}}
	return &Node{
		URL:                   url,
		http:                  httpClient,
		AccessServiceClient:   apiv1.NewAccessServiceClient(httpClient, url),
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
	response, err := n.Functions(ctx, &apiv1.FunctionsRequest{Ping: true})
	return response.GetStopping(), err
}

// A bearer adds the token to requests.
type bearer struct {
	token string
	next  http.RoundTripper
}

// ErrNotAToken means that nothing was sent, since no node could be recognised by the token.
var ErrNotAToken = errors.New("refused the API token without sending it")

// transports holds one for each token, so that idle connections do not pile up.
var transports sync.Map

// transportFor ignores proxy settings: the control port is on a private network.
func transportFor(token string) http.RoundTripper {
	if shared, ok := transports.Load(token); ok {
		return shared.(http.RoundTripper)
	}
	t := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSHandshakeTimeout: time.Minute, // a dial outlives the call that began it
		MaxIdleConnsPerHost: 4,
		// A connection that was dialled for a call which found another has shown no token. The node ends
		// it after ten seconds, or as it wakes from a longer pause, and with it a call that has just taken it.
		IdleConnTimeout: 5 * time.Second,
	}
	var err error
	if t.TLSClientConfig, err = identity.APIClientTLS(token); err != nil {
		t.DialContext = func(context.Context, string, string) (net.Conn, error) {
			return nil, fmt.Errorf("%w: %w", ErrNotAToken, err)
		}
	}
	transports.Store(token, t)
	return t
}

func (b bearer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "https"
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}
