# J1823: behind PgBouncer in transaction mode, a setting that a function in C makes under load stays, and later requests get wrong results

Open. Found by a model testing PostgreSQL behind a pooler from outside. It is left of [J1704](bug-j1704-unseen-setting-is-not-cleaned.md), and is not J1574, since
PostgreSQL lists this setting. Eight clients search with `pg_trgm` through two nodes. Each makes one strict search, a transaction with `SELECT set_limit(0.9)`.
Five seconds after the last, 293 and 202 of 800 plain searches in two runs miss their row. With a `SET` in its place, none does.

**Promise.** A session is cleaned before it is lent again. PgBouncer works in transaction mode.

**Cause.** No text shows the setting, so the loan has no hold, and the pooler frees its session at `COMMIT`. Under load, `pooler.clean` then checks
or resets another session. Once any check has noticed, loans take a baseline, which counts the setting as the pooler's own. So no later loan removes it.
