// Package postgres gives a function PostgreSQL, through pgx. The connections
// belong to the node, which shares a few among all its clones.
//
//	var db = postgres.Open("orders") // the manifest has "databases: [orders]"
//
// The name is that of a secret, which holds the database's address. The
// function never sees it. Opening connects to nothing, so do it at start-up.
//
// pgx itself runs in the function, so arguments, results and errors are pgx's.
// The node lends it a session for one statement, or for as long as a transaction
// or a Conn is held, and cleans the session afterwards. Settings, advisory locks,
// temporary tables and LISTEN therefore need a transaction or a Conn.
// docs/databases.md has the rest.
//
// Outside forktree every call fails. Give tests a *sql.DB or a pool of pgx's own.
package postgres

import (
	"context"
	"database/sql"
	"errors"
	"math"
	"net"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/multitracer"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/jackc/pgx/v5/pgxpool"
)

// DriverName is the name for sql.Open.
const DriverName = "forktree-postgres"

func init() { sql.Register(DriverName, nodeDriver{}) }

// An Error is the database's refusal of a statement or a commit. The node's own
// failures have the severity FATAL and the code 08006, and say whether the
// statement may have run.
type Error = pgconn.PgError

// mostIdle is far above package sql's own 2. An idle connection holds no session.
const mostIdle = 256

// mostDescriptions keeps pgx's caches small, since forgetDescriptions makes them anew for most statements.
const mostDescriptions = 8

// Open returns the database that the manifest lists under that name.
func Open(database string) *sql.DB {
	c := &connector{database: database}
	c.db = sql.OpenDB(c)
	c.db.SetMaxIdleConns(mostIdle)
	return c.db
}

// OpenPool is Open for code that uses pgx's own interface. The options may set
// MaxConns, lifetimes, hooks and a tracer, but nothing of the address. AfterConnect runs at
// every Acquire, since each gets a clean session.
func OpenPool(database string, options ...func(*pgxpool.Config)) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(noAddress)
	if err != nil {
		return nil, err
	}
	for _, option := range options {
		option(config)
	}
	span, watch := lifespanOfPool(config)
	if err := connectToNode(config.ConnConfig, database, span); err != nil {
		return nil, err
	}
	// The node opens, checks and retires the real connections. Doing so here too
	// would only give every new clone work.
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	config.MinConns, config.MinIdleConns, config.MaxConnLifetime, config.MaxConnIdleTime = 0, 0, 0, math.MaxInt64

	own := *config
	config.BeforeConnect = func(ctx context.Context, c *pgx.ConnConfig) error {
		if own.BeforeConnect != nil {
			before := c.Config
			if err := own.BeforeConnect(ctx, c); err != nil {
				return err
			}
			if c.Host != before.Host || c.Port != before.Port || c.User != before.User || c.Database != before.Database {
				return errors.New("the node opens the connections, so BeforeConnect cannot change the address that the secret " + database + " holds")
			}
			if err := connectToNode(c, database, span); err != nil {
				return err
			}
		}
		return chooseExecMode(ctx, c)
	}
	config.AfterConnect = nil
	config.PrepareConn = func(ctx context.Context, conn *pgx.Conn) (bool, error) {
		if own.AfterConnect != nil {
			if err := own.AfterConnect(ctx, conn); err != nil {
				return false, err
			}
		}
		if own.PrepareConn != nil {
			ok, err := own.PrepareConn(ctx, conn)
			return ok && err == nil, err // after an error the pool would not call AfterRelease
		}
		return own.BeforeAcquire == nil || own.BeforeAcquire(ctx, conn), nil
	}
	config.AfterRelease = func(conn *pgx.Conn) bool {
		return (own.AfterRelease == nil || own.AfterRelease(conn)) && giveBack(conn)
	}
	pool, err := pgxpool.NewWithConfig(context.Background(), config)
	if err == nil {
		watch(pool)
	}
	return pool, err
}

// noAddress keeps pgx from looking for files and certificates.
const noAddress = "host=node user=function sslmode=disable password=none"

func connectToNode(config *pgx.ConnConfig, database string, span lifespan) error {
	if len(config.RuntimeParams) > 0 {
		return errors.New("the node opens the connections, so put run-time parameters in the address that the secret " + database + " holds")
	}
	if config.AfterConnect != nil {
		return errors.New("ConnConfig.AfterConnect would prepare only the first session; use the pool's own AfterConnect")
	}
	config.Database, config.Fallbacks, config.TLSConfig, config.AfterNetConnect = database, nil, nil, nil
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(_ context.Context, network, _ string) (net.Conn, error) {
		if network == (nodeAddress{}).Network() { // pgx has read it from an open socket
			return nil, errors.New("to cancel a statement, end its context")
		}
		return newSocket(database, span), nil
	}
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.DeadlineContextWatcherHandler{Conn: conn.Conn()}
	}
	config.StatementCacheCapacity = min(config.StatementCacheCapacity, mostDescriptions)
	config.DescriptionCacheCapacity = min(max(config.DescriptionCacheCapacity, 1), mostDescriptions)
	if config.Tracer == nil {
		config.Tracer = guard{}
	} else {
		config.Tracer = multitracer.New(config.Tracer, guard{})
	}
	return nil
}

// giveBack returns the connection's session to the node. If it reports false, the
// connection must be closed instead.
func giveBack(conn *pgx.Conn) bool {
	return !conn.IsClosed() && !conn.PgConn().IsBusy() && conn.PgConn().TxStatus() == 'I' && socketOf(conn).giveBack()
}

func socketOf(conn *pgx.Conn) *socket { return conn.PgConn().Conn().(*socket) }
