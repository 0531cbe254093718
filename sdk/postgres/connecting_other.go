//go:build !wasip1

package postgres

import "database/sql"

func connectingDB() *sql.DB { return nil }
