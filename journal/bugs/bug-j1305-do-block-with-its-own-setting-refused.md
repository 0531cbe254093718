# J1305: a `DO` block that makes a setting for its own use is refused


Found by a model trying to break the fixes.

**How it showed.** A Go function passes this to `db.Exec`:
`DO $$ BEGIN PERFORM set_config('app.user', 'ann', false); INSERT INTO notes VALUES (current_setting('app.user')); END $$`.
It fails with "the statement was not sent". At a219218a it stored the right row. It passes with `true`, and so do the same two statements outside a block. It is a
regression from the fix of T10.

**The promise.** Results are pgx's, and only a lone statement that leaves state is refused.

**Cause.** `codeOf` (internal/abi/sqltext/sqltext.go) drops a block's semicolons, so `LeavesState` takes a `set_config` anywhere in it for the last statement.

**Fix.** Only locks count inside a `DO` block.

**Test.** `TestLeavesState`.
