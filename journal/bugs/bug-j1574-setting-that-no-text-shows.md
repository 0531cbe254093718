# J1574: behind PgBouncer, a setting with a made-up name stays for later requests if no statement or stored function shows it

Found by a model fixing [J1704](bug-j1704-unseen-setting-is-not-cleaned.md).

**How it showed.** A stored function runs its argument, which is `SET app.buyer = ann`. The next loan has that setting. At a219218a this was cleaned in session mode.

**Cause.** PostgreSQL does not list such settings, so the node goes by texts. It took a text that shows no statement for one that leaves nothing.

**Fix.** A function is opaque if it runs a statement whose first word its source does not spell, or calls one that does. The session is replaced after a loan that
names an opaque function, has such a `DO` block, or has `set_config` in an argument. If a trigger or a view uses the function, that is every loan.

**Tests.** `TestMadeUpSettingThatNoTextShowsIsCleanedBehindAPooler`, whose ten cases all failed before, and
`TestFunctionThatRunsItsArgumentCostsOtherStatementsNoSessionBehindAPooler`.

**Cost.** One of the pooler's connections for each such loan.

Open. What is left is a function in C, and a call of `set_config` that comes out of a row or a view. Only a reset of all would remove those, and that removes the pooler's
own settings too. That was built, and was [J1031](bug-j1031-poolers-settings-discarded.md). To end the session after every loan would be right for both, but would cost
every program behind a pooler a connection for each statement. `TestMadeUpSettingFromARowsExpressionIsCleanedBehindAPooler` is the expected failure.
