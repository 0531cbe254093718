package postgres

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
)

// pgx encodes a statement's arguments by its description, so one from before a change to the schema would
// cut them down to the old types. A description is therefore used again only within a transaction,
// whose locks keep others from changing its tables, and only while that does nothing but read and write rows.

// forgetDescriptions spares a connection that has a named statement, which pgx would forget too. That one ends with its session.
func forgetDescriptions(conn *pgx.Conn) {
	if !socketOf(conn).isSingleUse() {
		ended, end := context.WithCancel(context.Background())
		end()
		_ = conn.DeallocateAll(ended) // which empties pgx's caches, and then sends nothing
	}
}

func afterCommand(conn *pgx.Conn, tag pgconn.CommandTag) {
	if !tag.Select() && !tag.Insert() && !tag.Update() && !tag.Delete() {
		forgetDescriptions(conn)
	}
}

// chooseExecMode takes a config that connectToNode has had. As with pgx, the program's choice comes before that of the address.
func chooseExecMode(ctx context.Context, config *pgx.ConnConfig) error {
	if config.DefaultQueryExecMode != pgx.QueryExecModeCacheStatement {
		return nil
	}
	plain := config.Config.Copy()
	plain.ValidateConnect = nil
	greeted, err := pgconn.ConnectConfig(ctx, plain)
	if err != nil {
		return err
	}
	// A prepared statement would be gone from the next session, and behind a pooler even from the next round trip.
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	if mode, err := strconv.Atoi(greeted.ParameterStatus(abi.ExecModeParameter)); err == nil {
		config.DefaultQueryExecMode = pgx.QueryExecMode(mode)
	}
	return greeted.Close(ctx)
}
