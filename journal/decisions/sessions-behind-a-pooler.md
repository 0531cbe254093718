# Sessions behind a pooler

**Problem.** The node cleaned a pooler's session as it does its own: `DISCARD ALL` after the loan, and then the settings that it had seen on connecting.
In transaction mode that came too late ([J1022](../bugs/bug-j1022-cleaning-misses-a-poolers-session.md)), removed what was not the node's
([J1031](../bugs/bug-j1031-poolers-settings-discarded.md)), and put back what was not the pooler's ([J1308](../bugs/bug-j1308-another-clients-setting-is-put-back.md)).
A client cannot ask a pooler for its mode, and PostgreSQL does not list settings with made-up names.

**Decision.** A loan that may leave something keeps one server session until it is cleaned, and cleaning undoes only what that loan changed.

- The node reads the function's statements and the database's stored functions. While none can leave anything, it sends no setting at all, and only checks
  afterwards that no listed one has changed.
- After that, each loan begins with a look at its session: all that is set, and the made-up names seen so far. An empty transaction fills each gap
  between the guest's, so the pooler cannot lend the session on. Both travel with the guest's messages, and cost no round trip.
- If the look does not cover what a loan did, the node hangs up inside a transaction. The pooler then ends the session, and opens another with its
  `connect_query`. So it does if the node is killed.

| Option | |
|---|---|
| Refuse `SET` behind a pooler | It works in session mode. Not built |
| Rewrite `SET` as `SET LOCAL` | Misses stored functions, and breaks a `Conn`. Not built |
| Hold the session by half a message | A node that dies would leave that half to the next client. Not built |
| End the session after every change | A new connection for each `Acquire` of a pool with `AfterConnect`. Kept for what cannot be undone |
| **Hold by an empty transaction, and undo by name** | Chosen. In 20 s, 4,035 loans set a `search_path`, with messages of up to 200 KB and some cancelled. None lost it, and none of 37,118 statements of other clients had it |

The hold ends by a `COMMIT` with no `Sync`. By a reading of PgBouncer's source, it notes a session as ready at each idle `ReadyForQuery`, although a statement
follows. It also forgets outstanding statements at the end of a `COPY`, so a lone one runs inside the hold, which the node commits before the guest hears of success.

**Cost.** For functions that leave state, two reads of `pg_settings` a loan, and a `Conn` takes one of the pooler's sessions while it is open. A stored function that
sets a computed name for the session costs a connection for every loan. Any change of the stored functions costs each connection once.

**Not covered, by reading.** These behave as they do for any client of such a pooler: a made-up setting that no text shows, a pooler in statement mode, a `Conn` that
listens, and a `COPY` among other statements in one text. The hold also needs the pooler to read it before it has passed on the answer to the statement in the same write.
If it has not, the node finds another process at the end of the loan, and applies nothing there.
