package postgres

import (
	"context"
	"database/sql/driver"
	"errors"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/forktree/forktree/internal/abi/sqltext"
)

type nodeDriver struct{}

func (nodeDriver) Open(database string) (driver.Conn, error) {
	return connector(database).Connect(context.Background())
}

func (nodeDriver) OpenConnector(database string) (driver.Connector, error) {
	return connector(database), nil
}

type connector string

func (connector) Driver() driver.Driver { return nodeDriver{} }

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	config, err := pgx.ParseConfig(noAddress)
	if err != nil {
		return nil, err
	}
	if err := connectToNode(config, string(c)); err != nil {
		return nil, err
	}
	never := stdlib.OptionShouldPing(func(context.Context, stdlib.ShouldPingParams) bool { return false }) // the node does
	opened, err := stdlib.GetConnector(*config, never).Connect(ctx)
	if err != nil {
		return nil, err
	}
	return conn{opened.(*pgxConn)}, nil
}

// pgxConn is embedded under this name so as not to hide its method Conn.
type pgxConn = stdlib.Conn

// A conn holds no session while it is idle, so it is as good in a clone as in
// the snapshot.
type conn struct{ *pgxConn }

// IsValid is called whenever database/sql takes a connection back.
func (c conn) IsValid() bool { return giveBack(c.Conn()) }

// Ping says why it failed. pgx's own leaves that to the next Connect, which here
// would not reach the database.
func (c conn) Ping(ctx context.Context) error { return c.Conn().Ping(ctx) }

func (c conn) Prepare(text string) (driver.Stmt, error) {
	return c.PrepareContext(context.Background(), text)
}

// PrepareContext has the server check the statement, and leaves nothing there.
func (c conn) PrepareContext(ctx context.Context, text string) (driver.Stmt, error) {
	if c.Conn().IsClosed() {
		return nil, driver.ErrBadConn
	}
	description, err := c.Conn().Prepare(ctx, "", text)
	if err != nil {
		return nil, err
	}
	needsTx := sqltext.LeavesState(text) && nearestCaller("sql.(*Conn).PrepareContext") == ""
	return statement{c, text, len(description.ParamOIDs), needsTx}, nil
}

// A statement is sent afresh each time, since any session may run it.
type statement struct {
	conn   conn
	text   string
	inputs int
	// needsTx means that it leaves state in its session, and belongs to no Conn.
	// Tx.Stmt shares it with the *sql.DB, so only each run can be refused.
	needsTx bool
}

func (s statement) isBare() bool { return s.needsTx && s.conn.Conn().PgConn().TxStatus() == 'I' }

func (s statement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	if s.isBare() {
		return nil, errBare
	}
	return s.conn.QueryContext(ctx, s.text, arguments)
}

func (s statement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	if s.isBare() {
		return nil, errBare
	}
	return s.conn.ExecContext(ctx, s.text, arguments)
}

// database/sql calls the two methods above, and never these older ones.
func (statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }
func (statement) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }

func (s statement) NumInput() int { return s.inputs }
func (statement) Close() error    { return nil }
