package pgpool

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/abi/sqltext"
)

var errEnded = errors.New("the transaction has been rolled back; one cannot outlive the request that began it")

// A legacyLoan is a session on which the node runs whole statements, for a
// module that uses the blocking import. Such a module has one session in a
// database at most, and for one request at most.
type legacyLoan struct {
	pool *pool
	slot *slot
	// transaction is a random name, so that a handle left in a snapshot or by an
	// earlier request can never pass for a later transaction.
	transaction string
	// pinned means that the request's later statements may rely on something in
	// the session. The import does not say which belong to one sql.Conn.
	pinned bool
}

// EndRequest takes back what DoLegacy has borrowed, without waiting. Call it
// after each stretch in which such a guest has run, however that ended.
func (c *Client) EndRequest() {
	c.legacyMu.Lock()
	defer c.legacyMu.Unlock()
	for database := range c.legacy {
		c.endLegacy(database)
	}
}

func (c *Client) endLegacy(database string) {
	l, left := c.legacy[database], used
	delete(c.legacy, database)
	switch session := l.slot.session; {
	case session.IsClosed():
		left = inDoubt
	case session.TxStatus() != outsideTx:
		left = inTransaction
	}
	l.pool.giveBack(l.slot, left)
}

// DoLegacy makes one abi.SQLCall. The database's refusals are results. left is
// the time that the guest's request has at most.
func (c *Client) DoLegacy(ctx context.Context, left time.Duration, payload []byte) ([]byte, error) {
	call, err := abi.ParseSQLCall(payload)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	c.legacyMu.Lock()
	defer c.legacyMu.Unlock()
	l, err := c.legacyLoanFor(ctx, call)
	if err != nil {
		return nil, err
	}
	result, err := l.do(ctx, call, c.fn.MaxBodyBytes)
	if session := l.slot.session; l.transaction == "" && (!l.pinned || session.IsClosed() || session.TxStatus() != outsideTx) {
		c.endLegacy(call.Database)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		result, err = abi.SQLResult{State: refusal.Code, Message: refusal.Message}, nil
	}
	if err != nil {
		return nil, err
	}
	return abi.AppendSQLResult(nil, result), nil
}

func (c *Client) legacyLoanFor(ctx context.Context, call abi.SQLCall) (*legacyLoan, error) {
	l, open := c.legacy[call.Database], ""
	if l != nil {
		open = l.transaction
	}
	switch {
	case call.Transaction == "" && open != "":
		return nil, errors.New("a transaction is open in this database; use it, or end it first")
	case call.Transaction != open, open == "" && (call.Verb == abi.Commit || call.Verb == abi.Rollback), c.ctx.Err() != nil:
		return nil, errEnded
	case open != "" && call.Verb == abi.Begin:
		return nil, errors.New("transactions do not nest; use a savepoint")
	case l != nil:
		return l, nil
	}
	pool, err := c.pools.pool(c.fn, call.Database)
	if err != nil {
		return nil, err
	}
	s, err := c.borrow(ctx, pool, false, lifespan{}) // it will never want a second
	if err != nil {
		return nil, err
	}
	c.legacy[call.Database] = &legacyLoan{pool: pool, slot: s}
	return c.legacy[call.Database], nil
}

func (l *legacyLoan) do(ctx context.Context, call abi.SQLCall, maxBytes int64) (abi.SQLResult, error) {
	conn := l.slot.session.PgConn
	switch call.Verb {
	case abi.Begin:
		if err := conn.Exec(ctx, "BEGIN "+call.Text).Close(); err != nil {
			return abi.SQLResult{}, broken(err, "the transaction did not begin")
		}
		l.transaction = rand.Text()
		return abi.SQLResult{Message: l.transaction}, nil
	case abi.Commit, abi.Rollback:
		l.transaction = ""
		return finish(ctx, conn, call.Verb)
	}
	l.pinned = l.pinned || sqltext.LeavesState(call.Text)
	result, err := run(ctx, conn, call, maxBytes)
	if err == nil && l.transaction == "" && conn.TxStatus() != outsideTx {
		err = errors.New("the statement left a transaction open, so it was rolled back; begin one with BeginTx")
	}
	return result, err
}
