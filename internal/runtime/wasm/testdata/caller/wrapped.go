package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"net/http"
)

// A tracedConn passes on what wrappers commonly do, which leaves out driver.Validator.
type tracedConn interface {
	driver.Conn
	driver.ExecerContext
	driver.QueryerContext
	driver.Pinger
}

type tracingConnector struct{}

func (tracingConnector) Driver() driver.Driver { return db.Driver() }

func (tracingConnector) Connect(context.Context) (driver.Conn, error) {
	opened, err := db.Driver().Open("orders")
	if err != nil {
		return nil, err
	}
	return struct{ tracedConn }{opened.(tracedConn)}, nil
}

var wrapped = sql.OpenDB(tracingConnector{})

// useWrappedConn makes a setting on a Conn, pings it, and answers with the setting, if there is ?use=1.
func useWrappedConn(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("use") == "" {
		return
	}
	var setting string
	conn, err := wrapped.Conn(r.Context())
	if err == nil {
		_, err = conn.ExecContext(r.Context(), "SET lock_timeout = 77")
		err = errors.Join(err, conn.PingContext(r.Context()), conn.QueryRowContext(r.Context(), "SHOW lock_timeout").Scan(&setting), conn.Close())
	}
	fmt.Fprintf(w, "%s %v", setting, err)
}
