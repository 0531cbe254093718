package postgres

import (
	"cmp"
	"database/sql"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// A lifespan returns how old a session may be, and how long it may have been idle. A zero is no limit.
// Programs set them to follow a database that has moved, so they must hold for the node's connections.
type lifespan func() (age, idle time.Duration)

// millis leaves out a limit that is no stricter than the node's.
func (l lifespan) millis() (age, idle uint32) {
	below := func(limit, nodes time.Duration) uint32 {
		if limit <= 0 || limit >= nodes {
			return 0
		}
		return uint32(max(limit.Milliseconds(), 1))
	}
	a, i := l()
	return below(a, time.Hour), below(i, 10*time.Minute)
}

// lifespanOfDB reads db's settings at each use, since they can change. database/sql tells a driver none of them. db may be nil.
func lifespanOfDB(db *sql.DB) lifespan {
	if db == nil {
		return func() (age, idle time.Duration) { return 0, 0 }
	}
	fields := reflect.ValueOf(db).Elem()
	maxAge, maxIdle, kept := fields.FieldByName("maxLifetime"), fields.FieldByName("maxIdleTime"), fields.FieldByName("maxIdleCount")
	return func() (age, idle time.Duration) {
		if kept.Int() < 0 { // it uses no connection twice
			return time.Nanosecond, 0
		}
		return time.Duration(maxAge.Int()), time.Duration(maxIdle.Int())
	}
}

// lifespanOfPool also notes when the pool is reset or gives up a sound connection. No session from before then
// is borrowed again. Give watch the pool before its first use: Reset calls no hook unless a connection is idle.
func lifespanOfPool(config *pgxpool.Config) (_ lifespan, watch func(*pgxpool.Pool)) {
	var reset atomic.Pointer[time.Time]
	var resets reflect.Value
	var seen atomic.Int64
	watch = func(pool *pgxpool.Pool) {
		resets = reflect.ValueOf(pool).Elem().FieldByName("p").Elem().FieldByName("resetCount")
	}
	maxAge, maxIdle, own := config.MaxConnLifetime, config.MaxConnIdleTime, config.BeforeClose
	config.BeforeClose = func(conn *pgx.Conn) {
		if !conn.IsClosed() && !conn.PgConn().IsBusy() && conn.PgConn().TxStatus() == 'I' && socketOf(conn).isSound() {
			reset.Store(new(time.Now()))
		}
		if own != nil {
			own(conn)
		}
	}
	return func() (age, idle time.Duration) {
		if resets.CanInt() && resets.Int() != seen.Load() {
			reset.Store(new(time.Now()))
			seen.Store(resets.Int())
		}
		if at := reset.Load(); at != nil {
			return min(cmp.Or(max(maxAge, 0), time.Hour), max(time.Since(*at), 1)), maxIdle
		}
		return maxAge, maxIdle
	}, watch
}
