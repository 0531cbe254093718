package postgres

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
)

// pgx encodes a statement's arguments by its description, so one from before a change to the schema would
// cut them down to the old types. A transaction's locks keep others from changing its tables, but any statement of its own may
// change them, or its search_path. A description is therefore used again only if a transaction repeats its statement at once.

// forgetDescriptions takes the next statement, or "" if that has no one text. It spares a connection that has
// a named statement, which pgx would forget too. That one ends with its session.
func forgetDescriptions(conn *pgx.Conn, next string) {
	s := socketOf(conn)
	repeats := next != "" && next == s.lastText && conn.PgConn().TxStatus() != 'I'
	if s.lastText = next; !repeats && !s.isSingleUse() {
		ended, end := context.WithCancel(context.Background())
		end()
		_ = conn.DeallocateAll(ended) // which empties pgx's caches, and then sends nothing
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
