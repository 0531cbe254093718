# J1704: behind PgBouncer, even in session mode, a stored function's setting sends later requests' confirmed writes astray

Found by a model testing the fixes from outside. It is a regression. A PL/pgSQL function has
`q = 'SET search_path TO ' || quote_ident(name); EXECUTE q`. One request calls it in a transaction. The orders of the next ten requests
all go to that schema. At 675cce2a, or with `:=` for `=`, none does. Likewise `set_limit(0.9)` of `pg_trgm` now stays for later requests, in both modes.

**Promise.** A session is cleaned before it is lent again. State that a stored function leaves is cleaned away.

**Cause.** Since b4b81dac, `pooler.clean` resets no setting unless `sqltext.TracesOf` has found one in some text. Its patterns miss a string
after `=`, and by reading also one after `DEFAULT` or `concat(`. A function in C has no text. Nothing asks the session what has changed.

**Fix.** After a loan with no baseline, the node compares the session's listed settings with those that it opened with. If they differ, the session is ended, and later loans take a baseline. The patterns also read more strings.

**Test.** `TestSettingThatNoTextShowsIsCleanedBehindAPooler`.

**Cost.** A read of `pg_settings` after every loan. [J1574](bug-j1574-setting-that-no-text-shows.md) is what is left.
