// Package postgres is a database/sql driver for functions. The connections
// belong to the node, which shares a few among all its clones.
//
//	var db = postgres.Open("orders") // the manifest has "databases: [orders]"
//
// The name is that of a secret, which holds the database's address. The
// function never sees it. Opening connects to nothing, so do it at start-up.
//
// A transaction lasts for one request at most: the node rolls it back when the
// handler returns or the instance dies. While it is open, use the database only
// through it. Any other statement may get any connection, so settings, advisory
// locks and temporary tables need a transaction.
//
// Arguments are $1, $2 and so on. A []byte is sent as binary, which suits bytea;
// pass JSON and arrays as strings. A call blocks all goroutines.
//
// Outside forktree every call fails. Give tests a *sql.DB from another driver.
package postgres

import (
	"context"
	"database/sql"
	"database/sql/driver"
)

// DriverName is the name for sql.Open.
const DriverName = "forktree-postgres"

func init() { sql.Register(DriverName, nodeDriver{}) }

// Open returns the database that the manifest lists under that name.
func Open(database string) *sql.DB { return sql.OpenDB(connector(database)) }

// An Error is the database's refusal of a statement or a commit, which then had
// no effect. After any other error, only its text says whether it had.
type Error struct {
	Code    string // the SQLSTATE, such as 23505 for a unique violation
	Message string
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + e.Code + ")" }

// SQLState returns Code, under the name that other drivers' errors use.
func (e *Error) SQLState() string { return e.Code }

type nodeDriver struct{}

func (nodeDriver) Open(database string) (driver.Conn, error) { return &conn{database: database}, nil }

type connector string

func (c connector) Connect(context.Context) (driver.Conn, error) { return c.Driver().Open(string(c)) }
func (connector) Driver() driver.Driver                          { return nodeDriver{} }
