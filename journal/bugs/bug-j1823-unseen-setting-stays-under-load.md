# J1823: behind PgBouncer in transaction mode, a setting that a function in C makes under load stays, and later requests get wrong results

Found by a model testing PostgreSQL behind a pooler from outside. It is left of [J1704](bug-j1704-unseen-setting-is-not-cleaned.md), and is not J1574, since
PostgreSQL lists this setting. Eight clients search with `pg_trgm` through two nodes. Each makes one strict search, a transaction with `SELECT set_limit(0.9)`.
Five seconds after the last, 293 and 202 of 800 plain searches in two runs miss their row. With a `SET` in its place, none does.

**Promise.** A session is cleaned before it is lent again. PgBouncer works in transaction mode.

**Cause.** No text shows the setting, so the loan has no hold, and the pooler frees its session at `COMMIT`. Under load, `pooler.clean` then checks
or resets another session. Once any check has noticed, loans take a baseline, which counts the setting as the pooler's own. So no later loan removes it.

**Fix.** A loan keeps its session until the check if it names a volatile function in C, or a stored function that leads to one. If a view, a trigger or a
default uses such a function, every loan does.

**Test.** `TestSettingOfAFunctionInCReachesNoOtherClientOfAPooler`.

**Cost.** A round trip after each such loan. A column whose default is `uuid_generate_v4()` so makes every `Conn` keep one of the pooler's sessions.
