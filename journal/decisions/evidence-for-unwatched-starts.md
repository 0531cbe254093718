# A start that nobody watches is compared with the one before

**Problem.** A renewal or a rotation replaces instances that work. Many programs log a failed load and go on, so readiness proves
little. Each runtime noted a few kinds of failure, and testers found four ways past them: a rotation, an error from PostgreSQL, a
failed lookup, and an error on an accepted connection.

**Decision.** `runtime/reads` keeps one record of a start's lookups, connections, calls and statements. Both runtimes fill it, and
only the publisher judges it. Its summary is stored with the revision, as the standard for the next start. No option was measured;
they were weighed by the programs that each gets wrong.

| Option | Why not |
|---|---|
| Fail on every error | Start-ups meet a 404, a 401 before a login, or "already exists" each time. They could never be renewed. |
| Allow exactly the deploy's errors | The first deploy makes the table, so only renewals find that it exists. Those answers are always allowed. |
| Require a call to every host of the deploy | A timer's host, or a database behind a cache, is called in one start and not the next. |
| Compare the sample's answer, or the log | New data changes both. |
| Never renew a server that uses TLS | That is most servers, and they would all become replicas. |
| End TLS in the node | It would need the server's trust, and would break client certificates. |

**What cannot be seen.** Under TLS, `200` with a short list and `503` with a short excuse can be the same number of bytes at the same
times. No observer outside the process can tell them apart. A loss of data does show as fewer bytes, so that fails the start, even
though the data may really have shrunk. Keeping the running instances is the safe side, and `forktree snapshot` overrules it.

The total alone would not do, since it grows with the calls that a timer makes during a slow start. Nor would the longest answer,
which HTTP/2's acknowledgements split at random. Both must have lost nine tenths, or a quarter if what is left is short enough to
be an error. Those shares are guesses. A quarter at any size was tried first, and [stopped renewals](../bugs/bug-j1323-shrinking-data-stops-renewals.md)
as seats sold.

**Asking the server.** Those shares let a large error page pass, or one that is longer than the data. No share can do better, but a
server that will not start without a host has judged its answers itself. So once their size changes, the node starts the server
a second time, and refuses all its connections. It ends that start as soon as the server is ready. Refusing only that host was
tried first. It showed more, but [left a lock behind](../bugs/bug-j1725-renewal-leaves-a-start-up-lock-held.md).

| The second start | Verdict |
|---|---|
| Exits | Publish. The revision remembers it, so this is done once. |
| Still waits after twice the first's time and 5 s | Publish: had the first start's load failed, it would have waited too. It may give up later, so nothing is remembered. |
| Becomes ready | Keep the running instances. |

Doubting answers of the same size too would stop every server that warms a pool or greets a broker under TLS. Replicas name no
warm-up hosts, so their record has all such chatter, and they are doubted only from a quarter on. Logging the session's keys would
let the node read TLS, but Go and Java have no switch for that, and clones would go on logging.
