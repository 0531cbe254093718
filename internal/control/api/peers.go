package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/memory/snapshot"
)

// Protocol is the API's name on the peer port.
const Protocol = "api/1"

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
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     30 * time.Second,
	}}}
}

// peerURL spells the name in hex, since not every node's name is a valid host.
func peerURL(node string) string { return "http://" + hex.EncodeToString([]byte(node)) }

func (p *Peers) node(name string) apiv1.NodeServiceClient {
	return apiv1.NewNodeServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes))
}

func (p *Peers) store(name string) apiv1.StoreServiceClient {
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil) // its answers are hashes
	return apiv1.NewStoreServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes), uncompressed)
}

func (p *Peers) follower(name string) apiv1.FollowServiceClient {
	return apiv1.NewFollowServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes))
}

func (p *Peers) operator(name string) apiv1.OperatorServiceClient {
	return apiv1.NewOperatorServiceClient(p.http, peerURL(name), connect.WithReadMaxBytes(maxAnswerBytes))
}

func (p *Peers) getJSON(node, path string, patience time.Duration, into any) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL(node)+path, nil)
	if err != nil {
		return err
	}
	response, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s (%v)", node, response.Status, err)
	}
	return json.Unmarshal(body, into)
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

// Unfit implements publish.Peers.
func (p *Peers) Unfit(ctx context.Context, node string, m snapshot.Manifest) (string, error) {
	response, err := p.node(node).Fit(ctx, &apiv1.FitRequest{Manifest: m.Marshal()})
	return response.GetUnfit(), plainError(err)
}

// ReplicaReads implements publish.Peers.
func (p *Peers) ReplicaReads(ctx context.Context, node, function string) (reads map[string]manifest.HostReads, err error) {
	response, err := p.store(node).ReplicaReads(ctx, &apiv1.ReplicaReadsRequest{Function: function})
	if err != nil {
		return nil, plainError(err)
	}
	err = json.Unmarshal(response.ReadsJson, &reads)
	return reads, err
}

// TryHere implements publish.Peers.
func (p *Peers) TryHere(ctx context.Context, node, function string, revision int64) (publish.Trial, error) {
	response, err := p.store(node).TryHere(ctx, &apiv1.TryHereRequest{Function: function, Revision: revision})
	return publish.Trial{Made: response.GetMade(), Failure: response.GetFailure()}, plainError(err)
}

// Inventory implements publish.Peers.
func (p *Peers) Inventory(ctx context.Context, node string) (ids []snapshot.ID, err error) {
	response, err := p.store(node).Inventory(ctx, &apiv1.InventoryRequest{})
	for _, id := range response.GetSnapshots() {
		if len(id) != len(snapshot.ID{}) {
			return nil, fmt.Errorf("%s lists a snapshot id of %d bytes", node, len(id))
		}
		ids = append(ids, snapshot.ID(id))
	}
	return ids, plainError(err)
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
