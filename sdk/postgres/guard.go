package postgres

import (
	"context"
	"errors"
	"runtime"
	"slices"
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
	forgetDescriptions(conn, query.SQL)
	noteUser(ctx, conn)
	return admit(ctx)
}

func (guard) TracePrepareStart(ctx context.Context, conn *pgx.Conn, prepare pgx.TracePrepareStartData) context.Context {
	if prepare.Name != "" { // pgx would take it to be in the next session too
		socketOf(conn).useOnce()
	}
	return admit(ctx)
}

func (guard) TraceBatchStart(ctx context.Context, conn *pgx.Conn, batch pgx.TraceBatchStartData) context.Context {
	if leavesState(batch.Batch) && calledOnPool() {
		socketOf(conn).fail(errBare)
	}
	forgetDescriptions(conn, "")
	return admit(ctx)
}

// leavesState lets a batch's statements prepare their session for each other, but not for a later one.
func leavesState(batch *pgx.Batch) bool {
	if batch == nil {
		return false
	}
	texts := make([]string, batch.Len())
	for i, query := range batch.QueuedQueries {
		texts[i] = query.SQL
	}
	return sqltext.LeavesState(texts...)
}

func (guard) TraceCopyFromStart(ctx context.Context, conn *pgx.Conn, _ pgx.TraceCopyFromStartData) context.Context {
	forgetDescriptions(conn, "")
	return admit(ctx)
}

func (guard) TraceQueryEnd(_ context.Context, conn *pgx.Conn, _ pgx.TraceQueryEndData) {
	socketOf(conn).endRows()
}

func (guard) TraceBatchQuery(context.Context, *pgx.Conn, pgx.TraceBatchQueryData)   {}
func (guard) TracePrepareEnd(context.Context, *pgx.Conn, pgx.TracePrepareEndData)   {}
func (guard) TraceBatchEnd(context.Context, *pgx.Conn, pgx.TraceBatchEndData)       {}
func (guard) TraceCopyFromEnd(context.Context, *pgx.Conn, pgx.TraceCopyFromEndData) {}

// admit does what every kind of statement needs first, and returns ctx.
func admit(ctx context.Context) context.Context {
	// pgx looks only at Done, and with one thread a deadline's timer can fire late.
	if deadline, ok := ctx.Deadline(); ok && ctx.Done() != nil && !time.Now().Before(deadline) {
		<-ctx.Done()
	}
	return ctx
}

// ofConn marks the context of a statement that was prepared on a sql.Conn.
type ofConn struct{}

// noteUser tells the socket for how long a query's caller needs the session.
func noteUser(ctx context.Context, conn *pgx.Conn) {
	if conn.PgConn().TxStatus() != 'I' {
		return
	}
	switch caller := nearestCaller(queryUsers...); {
	case caller == "", strings.HasPrefix(caller, "sql.(*Conn)"), caller == "sql.(*DB).BeginTx", ctx.Value(ofConn{}) != nil:
		socketOf(conn).willKeep()
	case strings.HasSuffix(caller, ".QueryContext"), caller == "pgxpool.(*Pool).Query":
		socketOf(conn).expectRows()
	}
}

var queryUsers = append([]string{"pgxpool.(*Pool).Acquire", "pgxpool.(*Pool).Exec", "pgxpool.(*Pool).Query", "pgxpool.(*Pool).QueryRow"}, users...)

// calledOnPool reports whether the running statement was given to a *sql.DB or a
// *pgxpool.Pool, and not to a transaction or a Conn. Neither tells its driver.
func calledOnPool() bool {
	const hook = "pgxpool.(*Pool).Acquire" // which prepares the session for a statement
	caller := nearestCaller(hook, "sql.(*DB).ExecContext", "sql.(*DB).QueryContext", "pgxpool.(*Pool).Exec", "pgxpool.(*Pool).Query", "pgxpool.(*Pool).QueryRow",
		"pgxpool.(*Pool).SendBatch")
	return caller != "" && caller != hook
}

// nearestCaller returns the first of these functions that is up the stack, or "".
func nearestCaller(functions ...string) string {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		if name := frame.Function[strings.LastIndexByte(frame.Function, '/')+1:]; slices.Contains(functions, name) {
			return name
		}
		if !more {
			return ""
		}
	}
}
