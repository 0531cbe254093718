package postgres

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/forktree/forktree/internal/abi/sqltext"
)

type nodeDriver struct{}

func (nodeDriver) Open(database string) (driver.Conn, error) {
	return (&connector{database: database}).Connect(context.Background())
}

func (nodeDriver) OpenConnector(database string) (driver.Connector, error) {
	return &connector{database: database}, nil
}

type connector struct {
	database string
	db       *sql.DB // nil unless Open made it
}

func (*connector) Driver() driver.Driver { return nodeDriver{} }

func (c *connector) Connect(ctx context.Context) (driver.Conn, error) {
	span := lifespanOfDB(cmp.Or(c.db, connectingDB()))
	config, err := pgx.ParseConfig(noAddress)
	if err != nil {
		return nil, err
	}
	if err := connectToNode(config, c.database, span); err != nil {
		return nil, err
	}
	if err := chooseExecMode(ctx, config); err != nil {
		return nil, err
	}
	never := stdlib.OptionShouldPing(func(context.Context, stdlib.ShouldPingParams) bool { return false }) // the node does
	opened, err := stdlib.GetConnector(*config, never).Connect(ctx)
	if err != nil {
		return nil, err
	}
	return &conn{pgxConn: opened.(*pgxConn)}, nil
}

// pgxConn is embedded under this name so as not to hide its method Conn.
type pgxConn = stdlib.Conn

// A conn holds no session while it is idle, so it is as good in a clone as in
// the snapshot. database/sql never uses one from two goroutines at once.
type conn struct {
	*pgxConn
	// validated means that IsValid reaches it. Many wrappers of drivers leave that
	// out, so until then it gives its session back by itself, as each use ends.
	validated bool
	reserved  bool // by a sql.Conn, until a ping says that it has been closed
	inTx      bool
}

// IsValid is called whenever database/sql takes a connection back.
func (c *conn) IsValid() bool {
	c.validated = true
	return giveBack(c.Conn())
}

// ResetSession is called before database/sql uses a connection again.
func (c *conn) ResetSession(ctx context.Context) error {
	c.reserved = false
	c.endUse()
	return c.pgxConn.ResetSession(ctx)
}

// users are the ways into a driver. A transaction and a prepared statement
// stay with whoever began or prepared them.
var users = []string{
	"sql.(*DB).ExecContext", "sql.(*DB).QueryContext", "sql.(*DB).PingContext", "sql.(*DB).PrepareContext", "sql.(*DB).BeginTx",
	"sql.(*Conn).ExecContext", "sql.(*Conn).QueryContext", "sql.(*Conn).PingContext", "sql.(*Conn).PrepareContext", "sql.(*Conn).BeginTx", "sql.(*Conn).Raw",
	"sql.(*Stmt).ExecContext", "sql.(*Stmt).QueryContext",
}

// beginUse finds out whether a sql.Conn has the connection. If it cannot tell, one has.
func (c *conn) beginUse() {
	if c.validated || c.inTx {
		return
	}
	if caller := nearestCaller(users...); !strings.HasPrefix(caller, "sql.(*Stmt)") {
		c.reserved = !strings.HasPrefix(caller, "sql.(*DB)")
	}
	c.endUse() // of a sql.Conn that has since been closed
}

func (c *conn) endUse() {
	if !c.validated && !c.reserved && !c.inTx && !giveBack(c.Conn()) {
		c.Close() // so that database/sql is told at the next use that it is bad
	}
}

// Ping says why it failed. pgx's own leaves that to the next Connect, which here
// would not reach the database. forktree's build of database/sql also calls it, in place
// of an IsValid that is hidden, when a sql.Conn is closed.
func (c *conn) Ping(ctx context.Context) error {
	if !c.validated && nearestCaller("sql.(*Conn).close") != "" {
		c.reserved = false
		c.endUse()
		return nil
	}
	if c.beginUse(); c.Conn().IsClosed() {
		return driver.ErrBadConn
	}
	defer c.endUse()
	return c.Conn().Ping(ctx)
}

func (c *conn) ExecContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Result, error) {
	c.beginUse()
	defer c.endUse()
	return c.pgxConn.ExecContext(ctx, text, arguments)
}

func (c *conn) QueryContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Rows, error) {
	c.beginUse()
	result, err := c.pgxConn.QueryContext(ctx, text, arguments)
	if err != nil {
		c.endUse()
		return nil, err
	}
	return rows{result.(*stdlib.Rows), c}, nil
}

type rows struct {
	*stdlib.Rows
	conn *conn
}

func (r rows) Close() error {
	defer r.conn.endUse()
	return r.Rows.Close()
}

func (c *conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

func (c *conn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	c.beginUse()
	begun, err := c.pgxConn.BeginTx(ctx, options)
	if err != nil {
		c.endUse()
		return nil, err
	}
	c.inTx = true
	return transaction{begun, c}, nil
}

type transaction struct {
	driver.Tx
	conn *conn
}

func (t transaction) Commit() error   { return t.end(t.Tx.Commit()) }
func (t transaction) Rollback() error { return t.end(t.Tx.Rollback()) }

func (t transaction) end(outcome error) error {
	t.conn.inTx = false
	t.conn.endUse()
	return outcome
}

func (c *conn) Prepare(text string) (driver.Stmt, error) {
	return c.PrepareContext(context.Background(), text)
}

// PrepareContext has the server check the statement, and leaves nothing there.
func (c *conn) PrepareContext(ctx context.Context, text string) (driver.Stmt, error) {
	if c.beginUse(); c.Conn().IsClosed() {
		return nil, driver.ErrBadConn
	}
	defer c.endUse()
	description, err := c.Conn().Prepare(ctx, "", text)
	if err != nil {
		return nil, err
	}
	onConn := nearestCaller("sql.(*Conn).PrepareContext") != ""
	return statement{c, text, len(description.ParamOIDs), onConn, !onConn && sqltext.LeavesState(text)}, nil
}

// A statement is sent afresh each time, since any session may run it.
type statement struct {
	conn   *conn
	text   string
	inputs int
	onConn bool
	// needsTx means that it leaves state in its session, and belongs to no Conn.
	// Tx.Stmt shares it with the *sql.DB, so only each run can be refused.
	needsTx bool
}

func (s statement) mark(ctx context.Context) context.Context {
	if s.onConn {
		return context.WithValue(ctx, ofConn{}, true)
	}
	return ctx
}

func (s statement) isBare() bool { return s.needsTx && s.conn.Conn().PgConn().TxStatus() == 'I' }

func (s statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	if s.isBare() {
		return nil, errBare
	}
	return s.conn.QueryContext(s.mark(ctx), s.text, arguments)
}

func (s statement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	if s.isBare() {
		return nil, errBare
	}
	return s.conn.ExecContext(s.mark(ctx), s.text, arguments)
}

// database/sql calls the two methods above, and never these older ones.
func (statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }
func (statement) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }

func (s statement) NumInput() int { return s.inputs }
func (statement) Close() error    { return nil }
