package api

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/snapshot"
)

// Protocol is the API's name on the peer port.
const Protocol = "api"

// Peers calls other nodes' APIs on their peer ports.
type Peers struct {
	http *http.Client
}

// NewPeers takes a dialer whose connections speak Protocol, and are already
// encrypted and authenticated.
func NewPeers(dial func(ctx context.Context, node string) (net.Conn, error)) *Peers {
	return &Peers{&http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			host, _, _ := strings.Cut(addr, ":")
			node, err := hex.DecodeString(host)
			if err != nil {
				return nil, err
			}
			// net/http lets a dial outlive the request that began it.
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			return dial(ctx, string(node))
		},
		MaxIdleConnsPerHost: 2,
		IdleConnTimeout:     30 * time.Second,
	}}}
}

// peerURL spells the name in hex, since not every node's name is a valid host.
func peerURL(node string) string { return "http://" + hex.EncodeToString([]byte(node)) }

func (p *Peers) node(name string) apiv1.NodeServiceClient {
	return apiv1.NewNodeServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes))
}

func (p *Peers) store(name string) apiv1.StoreServiceClient {
	return apiv1.NewStoreServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes))
}

// Store implements publish.Peers.
func (p *Peers) Store(ctx context.Context, node string, m snapshot.Manifest, sources []string) error {
	_, err := p.store(node).Store(ctx, &apiv1.StoreRequest{Manifest: m.Marshal(), Sources: sources})
	return plainError(err)
}

// HasCopy implements publish.Peers.
func (p *Peers) HasCopy(ctx context.Context, node string, id snapshot.ID) (bool, error) {
	response, err := p.store(node).HasCopy(ctx, &apiv1.HasCopyRequest{Snapshot: id.String()})
	return response.GetHasCopy(), plainError(err)
}

// plainError keeps a peer's status code from passing for this node's own, and
// words the error for people.
func plainError(err error) error {
	var remote *connect.Error
	var failed *url.Error
	switch {
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return errors.New("no answer in time")
	case errors.As(err, &failed):
		return failed.Err
	case errors.As(err, &remote):
		return errors.New(remote.Message())
	}
	return err
}
