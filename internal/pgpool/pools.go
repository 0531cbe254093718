// Package pgpool runs functions' SQL on PostgreSQL connections that belong to
// the node. A clone holds no socket and never learns the database's address, so
// neither can be in a snapshot, and the number of connections follows the
// number of nodes rather than of instances.
package pgpool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	connectTimeout = 10 * time.Second
	idleTime       = 10 * time.Minute
	// maxRowBytes is the largest max_body_kb, so no longer row could be delivered.
	maxRowBytes = 64 << 20
)

var errClosed = errors.New("the node is stopping")

// Pools holds one pool for each database of each function. It is safe for
// concurrent use.
type Pools struct {
	node   string
	secret func(name string) ([]byte, error)

	mu    sync.Mutex
	pools map[poolKey]*pgxpool.Pool // nil once closed
}

// Functions share no connection, since a session can carry settings.
type poolKey struct {
	function, database string
	size               int
}

// New returns pools with no connections yet. secret returns a database's
// address as it is now; it is called for every statement, and must be cheap.
func New(node string, secret func(name string) ([]byte, error)) *Pools {
	return &Pools{node: node, secret: secret, pools: map[poolKey]*pgxpool.Pool{}}
}

// Forget closes a function's connections, each as soon as it is free.
func (p *Pools) Forget(function string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, pool := range p.pools {
		if key.function == function {
			delete(p.pools, key)
			go pool.Close()
		}
	}
}

// Close does not wait, since a database that is away must not keep a node alive.
func (p *Pools) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pool := range p.pools {
		go pool.Close()
	}
	p.pools = nil
}

func (p *Pools) acquire(ctx context.Context, key poolKey) (*pgxpool.Conn, error) {
	pool, err := p.pool(key)
	if err != nil {
		return nil, err
	}
	conn, err := pool.Acquire(ctx)
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("none of this node's %d connections to %s was to be had in time; "+
			"see to the database, or raise database_connections in the manifest", key.size, key.database)
	}
	if failed, ok := errors.AsType[*pgconn.ConnectError](err); ok {
		return nil, fmt.Errorf("cannot connect to %s: %s; check the database, and the secret of that name", key.database, withoutAddress(failed))
	}
	return conn, err
}

func (p *Pools) pool(key poolKey) (*pgxpool.Pool, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pools == nil {
		return nil, errClosed
	}
	if pool := p.pools[key]; pool != nil {
		return pool, nil
	}
	// The real settings are read at each connect. So one pool, with one bound,
	// lasts through any change of the secret.
	config, err := pgxpool.ParseConfig("sslmode=disable")
	if err != nil {
		return nil, errors.New("the PG variables in the node's environment are not valid; unset them")
	}
	config.MaxConns, config.MaxConnIdleTime, config.MaxConnLifetimeJitter = int32(key.size), idleTime, idleTime
	config.BeforeConnect = func(_ context.Context, conn *pgx.ConnConfig) error { return p.configure(conn, key) }
	config.PrepareConn = func(_ context.Context, conn *pgx.Conn) (bool, error) {
		address, err := p.secret(key.database)
		return err == nil && conn.PgConn().CustomData()[addressKey] == string(address), err
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), config)
	if err == nil {
		p.pools[key] = pool
	}
	return pool, err
}

// addressKey marks a connection with the secret's value that it was made from.
const addressKey = "forktree.address"

func (p *Pools) configure(conn *pgx.ConnConfig, key poolKey) error {
	address, err := p.secret(key.database)
	if err != nil {
		return err
	}
	parsed, err := pgx.ParseConfig(string(address))
	if err != nil { // which quotes the address
		return fmt.Errorf("the secret %s is not an address such as postgres://user:password@host/database; set it again", key.database)
	}
	*conn = *parsed
	if conn.ConnectTimeout == 0 {
		conn.ConnectTimeout = connectTimeout
	}
	if conn.RuntimeParams["application_name"] == "" {
		conn.RuntimeParams["application_name"] = "forktree " + key.function + " " + p.node
	}
	conn.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		frontend := pgproto3.NewFrontend(r, w)
		frontend.SetMaxBodyLen(maxRowBytes)
		return frontend
	}
	conn.AfterConnect = func(_ context.Context, made *pgconn.PgConn) error {
		made.CustomData()[addressKey] = string(address)
		return nil
	}
	return nil
}

// withoutAddress says why a connection failed, in words that hold no part of
// the secret.
func withoutAddress(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "the server refused it with SQLSTATE " + refusal.Code
	}
	if call, ok := errors.AsType[*os.SyscallError](err); ok {
		return call.Err.Error()
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok {
		return "its host's name was not found"
	}
	if pgconn.Timeout(err) || errors.Is(err, context.DeadlineExceeded) {
		return "no answer in time"
	}
	return "the connection or its TLS broke off"
}
