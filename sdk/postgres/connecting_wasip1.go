package postgres

import (
	"database/sql"
	_ "unsafe" // for go:linkname
)

// connecting mirrors a variable that forktree's build adds to package sql.
//
//go:linkname connecting database/sql.connecting
var connecting *sql.DB

// connectingDB returns the one that is asking for a connection, through whatever wrapper of the driver, or nil.
func connectingDB() *sql.DB { return connecting }
