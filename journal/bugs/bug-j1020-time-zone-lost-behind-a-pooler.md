# J1020: behind PgBouncer, the time zone in a database's address lasts for one statement, so confirmed writes store wrong times

Found by a model testing programs and connectors from outside.

**How it showed.** PostgreSQL's own time zone is UTC, and PgBouncer 1.18 stands before it with its default settings. The secret of a Go function's database is
`postgres://postgres@127.0.0.1:6432/postgres?timezone=Asia/Tokyo`. Each of 20 requests runs `db.Exec("INSERT INTO shows VALUES ('2027-03-04 20:00')")` on a
`timestamptz` column, and succeeds. The first row is right, and the other 19 are nine hours off. That was so in session mode and in transaction mode. All 20 are
right without the pooler, and from an ordinary program with the same pgx, pooler and address.

**The promise.** Arguments and results are pgx's, and docs/databases.md says to put settings in the address.

**Cause.** `session.clean` (internal/runtime/wasm/pgpool/session.go) takes `DISCARD ALL` to bring back the settings with which the session was opened. PgBouncer
applies a client's start-up parameters by `SET`, so `DISCARD ALL` undoes them, and PgBouncer takes the value that the server then reports for the client's wish.
By reading, `DateStyle`, `client_encoding` and `application_name` go the same way.

**Fix.** Behind a pooler, cleaning [undoes only what a loan changed](../decisions/sessions-behind-a-pooler.md).

**Test.** `TestSettingsLastBehindAPooler`, with a real PgBouncer in both modes.
