package pgpool

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/manifest"
)

const (
	rollbackTimeout = 5 * time.Second
	outsideTx       = 'I' // a connection's status, as PostgreSQL reports it
)

var errEnded = errors.New("the transaction has been rolled back; one cannot outlive the request that began it")

// A Session is one instance's use of the pools, for one goroutine at a time.
// Call End after each stretch in which the guest has run, however that ended.
//
// It holds one connection to a database at most. So instances cannot deadlock
// a pool by each holding a connection and waiting for a second.
type Session struct {
	pools *Pools
	fn    *manifest.Function
	open  map[string]transaction // by database
}

type transaction struct {
	// name is random, so that a handle left in a snapshot or by an earlier
	// request can never pass for a later transaction.
	name string
	conn *pgxpool.Conn
}

// Session returns a session that holds nothing yet.
func (p *Pools) Session(fn *manifest.Function) Session { return Session{pools: p, fn: fn} }

// End rolls back whatever is open, without waiting.
func (s *Session) End() {
	if len(s.open) == 0 {
		return
	}
	for _, tx := range s.open {
		go rollBack(tx.conn)
	}
	clear(s.open)
}

func rollBack(conn *pgxpool.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), rollbackTimeout)
	defer cancel()
	// If this fails, Release closes the connection, which rolls back too.
	_ = conn.Conn().PgConn().Exec(ctx, "ROLLBACK").Close()
	conn.Release()
}

// Do makes one call, in package abi's format. The database's refusals are
// results. Errors are fit for the guest, since they hold nothing of the address.
// left is the time that the guest's request has at most.
func (s *Session) Do(ctx context.Context, left time.Duration, encoded []byte) ([]byte, error) {
	call, err := abi.ParseSQLCall(encoded)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(s.fn.Databases, call.Database) {
		return nil, fmt.Errorf("the database %q is not allowed; add it to databases in the manifest", call.Database)
	}
	result, err := s.do(ctx, left, call)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		result, err = abi.SQLResult{State: refusal.Code, Message: refusal.Message}, nil
	}
	if err != nil {
		return nil, err
	}
	return abi.AppendSQLResult(nil, result), nil
}

func (s *Session) do(ctx context.Context, left time.Duration, call abi.SQLCall) (abi.SQLResult, error) {
	tx, open := s.open[call.Database]
	ending := call.Verb == abi.Commit || call.Verb == abi.Rollback
	switch {
	case call.Transaction == "" && open:
		return abi.SQLResult{}, errors.New("a transaction is open in this database; use it, or end it first")
	case call.Transaction != tx.name, ending && !open:
		return abi.SQLResult{}, errEnded
	case ending:
		delete(s.open, call.Database)
		defer tx.conn.Release()
		return finish(ctx, tx.conn.Conn().PgConn(), call.Verb)
	case open && call.Verb == abi.Begin:
		return abi.SQLResult{}, errors.New("transactions do not nest; use a savepoint")
	case open:
		return run(ctx, tx.conn.Conn().PgConn(), call, s.fn.MaxBodyBytes)
	}

	// Half the time is kept back, so that the guest can still say what went wrong.
	wait, cancel := context.WithTimeout(ctx, left/2)
	defer cancel()
	conn, err := s.pools.acquire(wait, poolKey{s.fn.Name, call.Database, s.fn.DatabaseConnections})
	if err != nil {
		return abi.SQLResult{}, err
	}
	if call.Verb == abi.Begin {
		return s.begin(ctx, left, conn, call)
	}
	defer conn.Release()
	result, err := run(ctx, conn.Conn().PgConn(), call, s.fn.MaxBodyBytes)
	if err == nil && conn.Conn().PgConn().TxStatus() != outsideTx {
		err = errors.New("the statement left a transaction open, so it was rolled back; begin one with BeginTx")
	}
	return result, err
}

// begin also tells the server when to give up on this node. One that is frozen
// or cut off would otherwise hold its locks until TCP noticed.
func (s *Session) begin(ctx context.Context, left time.Duration, conn *pgxpool.Conn, call abi.SQLCall) (abi.SQLResult, error) {
	millis := min(max(left.Milliseconds(), 1), 1<<31-1)
	text := fmt.Sprintf("BEGIN %s; SET LOCAL idle_in_transaction_session_timeout = %d; SET LOCAL statement_timeout = %[2]d", call.Text, millis)
	if err := conn.Conn().PgConn().Exec(ctx, text).Close(); err != nil {
		go rollBack(conn)
		return abi.SQLResult{}, broken(err, "the transaction did not begin")
	}
	if s.open == nil {
		s.open = map[string]transaction{}
	}
	tx := transaction{rand.Text(), conn}
	s.open[call.Database] = tx
	return abi.SQLResult{Message: tx.name}, nil
}
