// Package pgpool lends functions PostgreSQL sessions that belong to the node. A
// clone holds no socket and never learns the database's address, so neither can
// be in a snapshot, and the number of connections follows the number of nodes
// rather than of instances. A session is clean whenever it is lent.
package pgpool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
)

// prepareWait is the longest that a clone waits for its release's connections.
// A database that is away must not keep a function from its other work.
const prepareWait = time.Second

var errClosed = errors.New("the node is stopping, or the function has been deleted")

// Pools holds one pool for each database of each function. It is safe for
// concurrent use.
type Pools struct {
	node   string
	secret func(name string) ([]byte, error)

	mu    sync.Mutex
	pools map[poolKey]*pool // nil once closed
}

type poolKey struct{ function, database string }

// New returns pools with no connections yet. secret returns a database's
// address as it is now; it is called for every loan, and must be cheap.
func New(node string, secret func(name string) ([]byte, error)) *Pools {
	return &Pools{node: node, secret: secret, pools: map[poolKey]*pool{}}
}

// Prepare opens a release's connections, unless it has some. A failure is left
// for the first statement to report.
func (p *Pools) Prepare(ctx context.Context, fn *manifest.Function, release string) {
	if p == nil || len(fn.Databases) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, prepareWait)
	defer cancel()
	var opened []<-chan struct{}
	for _, database := range fn.Databases {
		if pool, err := p.pool(fn, database); err == nil {
			opened = append(opened, pool.prepare(tenantOf(fn, release))...)
		}
	}
	for _, done := range opened {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// Forget closes a function's connections, each as soon as it is free.
func (p *Pools) Forget(function string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, pool := range p.pools {
		if key.function == function {
			delete(p.pools, key)
			pool.close()
		}
	}
}

// Close does not wait, since a database that is away must not keep a node alive.
func (p *Pools) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pool := range p.pools {
		pool.close()
	}
	p.pools = nil
}

func (p *Pools) pool(fn *manifest.Function, database string) (*pool, error) {
	if p == nil {
		return nil, errors.New("this node has no databases")
	}
	if !slices.Contains(fn.Databases, database) {
		return nil, fmt.Errorf("the database %.100q is not allowed; add it to databases in the manifest", database)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pools == nil {
		return nil, errClosed
	}
	key := poolKey{fn.Name, database}
	if p.pools[key] == nil {
		p.pools[key] = &pool{database: database, application: "forktree " + fn.Name + " " + p.node, secret: p.secret}
	}
	return p.pools[key], nil
}
