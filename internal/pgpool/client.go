package pgpool

import (
	"context"
	"errors"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// A Client is the use of the pools by one life of one instance.
type Client struct{ legacy Session }

// Client returns a client that holds nothing yet.
func (p *Pools) Client(fn *manifest.Function, release string, warmup bool) *Client {
	return &Client{p.Session(fn)}
}

// Prepare opens a release's connections before it takes traffic.
func (p *Pools) Prepare(ctx context.Context, fn *manifest.Function, release string) {}

// Do makes one call. It is safe for concurrent use.
func (c *Client) Do(ctx context.Context, payload []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// DoLegacy makes one call of the blocking import.
func (c *Client) DoLegacy(ctx context.Context, left time.Duration, payload []byte) ([]byte, error) {
	return c.legacy.Do(ctx, left, payload)
}

// EndRequest takes back what DoLegacy has borrowed.
func (c *Client) EndRequest() { c.legacy.End() }

// Close takes back every session.
func (c *Client) Close() { c.legacy.End() }

// Describe says what a payload for Do would do.
func Describe(payload []byte) (database string, sent []byte, idle bool) { return "", nil, false }
