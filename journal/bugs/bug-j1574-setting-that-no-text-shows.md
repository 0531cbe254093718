# J1574: behind PgBouncer, a setting with a made-up name stays for later requests if no statement or stored function shows it

Open. Found by a model fixing [J1704](bug-j1704-unseen-setting-is-not-cleaned.md).

**How it shows.** A stored function runs its argument, which is `SET app.buyer = ann`. The next loan has that setting. A function in C could do the same. At a219218a this was cleaned in session mode.

**Why.** PostgreSQL does not list such settings. Only a reset of all would remove it, and that removes the pooler's own too, which was [J1031](bug-j1031-poolers-settings-discarded.md) and needs only an ordinary
`connect_query`. To end the session after every loan would be right for both, but would cost every program behind a pooler a connection for each statement.

**Test.** `TestMadeUpSettingThatNoTextShowsIsCleanedBehindAPooler`, an expected failure.
