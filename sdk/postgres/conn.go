package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

// A conn is only two names, so it is as good in a clone as in the snapshot. It
// never returns driver.ErrBadConn, on which database/sql would run a statement
// a second time.
type conn struct {
	database    string
	transaction string
}

func (c *conn) call(ctx context.Context, verb abi.Verb, text string, arguments []driver.NamedValue) (abi.SQLResult, error) {
	if err := ctx.Err(); err != nil {
		return abi.SQLResult{}, err
	}
	call := abi.SQLCall{Verb: verb, Database: c.database, Transaction: c.transaction, Text: text}
	for _, argument := range arguments {
		if argument.Name != "" {
			return abi.SQLResult{}, errors.New("PostgreSQL has no named arguments; use $1, $2 and so on")
		}
		call.Arguments = append(call.Arguments, encode(argument.Value))
	}
	var timeoutMillis uint32
	deadline, limited := ctx.Deadline()
	if limited {
		timeoutMillis = uint32(min(max(time.Until(deadline).Milliseconds(), 0)+1, math.MaxUint32))
	}
	answer, err := askNode(abi.AppendSQLCall(nil, call), timeoutMillis)
	if err != nil && limited && !time.Now().Before(deadline) {
		err = fmt.Errorf("%w: %w", context.DeadlineExceeded, err)
	}
	if err != nil {
		return abi.SQLResult{}, err
	}
	result, err := abi.ParseSQLResult(answer)
	if result.State != "" {
		return abi.SQLResult{}, &Error{result.State, result.Message}
	}
	return result, err
}

func (c *conn) QueryContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Rows, error) {
	result, err := c.call(ctx, abi.Query, text, arguments)
	if err != nil {
		return nil, err
	}
	return &rows{result.Columns, result.Cells}, nil
}

func (c *conn) ExecContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Result, error) {
	result, err := c.call(ctx, abi.Exec, text, arguments)
	if err != nil {
		return nil, err
	}
	// A tag such as "UPDATE 3" ends in the count. Others, such as "SET", have none.
	count, _ := strconv.ParseInt(result.Message[strings.LastIndexByte(result.Message, ' ')+1:], 10, 64)
	return driver.RowsAffected(count), nil
}

func (c *conn) Ping(ctx context.Context) error {
	_, err := c.call(ctx, abi.Exec, "SELECT 1", nil)
	return err
}

var isolationModes = map[sql.IsolationLevel]string{
	sql.LevelDefault:         "",
	sql.LevelReadUncommitted: "ISOLATION LEVEL READ UNCOMMITTED",
	sql.LevelReadCommitted:   "ISOLATION LEVEL READ COMMITTED",
	sql.LevelRepeatableRead:  "ISOLATION LEVEL REPEATABLE READ",
	sql.LevelSnapshot:        "ISOLATION LEVEL REPEATABLE READ",
	sql.LevelSerializable:    "ISOLATION LEVEL SERIALIZABLE",
}

func (c *conn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	level := sql.IsolationLevel(options.Isolation)
	modes, ok := isolationModes[level]
	if !ok {
		return nil, fmt.Errorf("PostgreSQL has no isolation level %v", level)
	}
	if options.ReadOnly {
		modes += " READ ONLY"
	}
	result, err := c.call(ctx, abi.Begin, modes, nil)
	if err != nil {
		return nil, err
	}
	c.transaction = result.Message
	return c, nil
}

func (c *conn) Commit() error   { return c.end(abi.Commit) }
func (c *conn) Rollback() error { return c.end(abi.Rollback) }

func (c *conn) end(verb abi.Verb) error {
	_, err := c.call(context.Background(), verb, "", nil)
	c.transaction = ""
	return err
}

func (c *conn) Begin() (driver.Tx, error) {
	return c.BeginTx(context.Background(), driver.TxOptions{})
}

func (c *conn) Close() error { return nil }

func (c *conn) Prepare(text string) (driver.Stmt, error) { return statement{c, text}, nil }

// A statement is sent afresh each time, since any connection may run it.
type statement struct {
	conn *conn
	text string
}

func (s statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.text, arguments)
}

func (s statement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.text, arguments)
}

// database/sql calls the two methods above, and never these older ones.
func (statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }
func (statement) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }

func (statement) NumInput() int { return -1 } // the server counts them
func (statement) Close() error  { return nil }
