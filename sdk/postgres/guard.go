package postgres

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/forktree/forktree/internal/abi/sqltext"
)

var errBare = errors.New("the statement was not sent: its session would be cleaned as soon as it had run; " +
	"run it, and what relies on it, in a transaction from BeginTx or on one Conn, or put a setting in the database's address")

// A guard sees each statement before pgx sends it. A tracer is the one hook that
// pgx has there.
type guard struct{}

func (guard) TraceQueryStart(ctx context.Context, conn *pgx.Conn, query pgx.TraceQueryStartData) context.Context {
	if sqltext.LeavesState(query.SQL) && calledOnPool() {
		socketOf(conn).fail(errBare)
	}
	return expired(ctx)
}

func (guard) TracePrepareStart(ctx context.Context, conn *pgx.Conn, prepare pgx.TracePrepareStartData) context.Context {
	if prepare.Name != "" { // pgx would take it to be in the next session too
		socketOf(conn).useOnce()
	}
	return expired(ctx)
}

func (guard) TraceBatchStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceBatchStartData) context.Context {
	return expired(ctx)
}

func (guard) TraceCopyFromStart(ctx context.Context, _ *pgx.Conn, _ pgx.TraceCopyFromStartData) context.Context {
	return expired(ctx)
}

func (guard) TraceQueryEnd(context.Context, *pgx.Conn, pgx.TraceQueryEndData)       {}
func (guard) TracePrepareEnd(context.Context, *pgx.Conn, pgx.TracePrepareEndData)   {}
func (guard) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData)   {}
func (guard) TraceBatchEnd(context.Context, *pgx.Conn, pgx.TraceBatchEndData)       {}
func (guard) TraceCopyFromEnd(context.Context, *pgx.Conn, pgx.TraceCopyFromEndData) {}

// expired returns ctx, after waiting for its timer if its deadline has passed.
// pgx looks only at Done, and with one thread a timer can fire late.
func expired(ctx context.Context) context.Context {
	if deadline, ok := ctx.Deadline(); ok && ctx.Done() != nil && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx
}

// calledOnPool reports whether the running statement was given to a *sql.DB or a
// *pgxpool.Pool, and not to a transaction or a Conn. Neither tells its driver.
func calledOnPool() bool {
	var callers [32]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		switch frame.Function[strings.LastIndexByte(frame.Function, '/')+1:] {
		case "sql.(*DB).ExecContext", "sql.(*DB).QueryContext", "pgxpool.(*Pool).Exec", "pgxpool.(*Pool).Query", "pgxpool.(*Pool).QueryRow":
			return true
		case "pgxpool.(*Pool).Acquire": // a hook, which prepares the session for a statement
			return false
		}
		if !more {
			return false
		}
	}
}
