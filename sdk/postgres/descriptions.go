package postgres

import (
	"context"
	"reflect"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/forktree/forktree/internal/abi"
)

// pgx encodes a statement's arguments by its description, so one from before a change to the schema would
// cut them down to the old types. A transaction's locks keep others from changing its tables, but any statement of its own may
// change them, or its search_path. A description is therefore used again only if a transaction repeats its statement at once.

// forgetDescriptions takes the next statement, or "" if that has no one text. A named statement lasts as long as its session.
func forgetDescriptions(conn *pgx.Conn, next string) {
	s := socketOf(conn)
	repeats := next != "" && next == s.lastText && conn.PgConn().TxStatus() != 'I'
	switch s.lastText = next; {
	case repeats:
	case s.isSingleUse():
		forgetUnnamed(conn)
	default:
		ended, end := context.WithCancel(context.Background())
		end()
		_ = conn.DeallocateAll(ended) // which empties pgx's caches, and then sends nothing
	}
}

// forgetUnnamed reaches into pgx, which has no call that empties this cache and spares named statements.
func forgetUnnamed(conn *pgx.Conn) {
	field := reflect.ValueOf(conn).Elem().FieldByName("descriptionCache")
	if !field.IsValid() { // the program chooses pgx's version
		return
	}
	if cache, ok := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(interface{ InvalidateAll() }); ok {
		cache.InvalidateAll()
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
