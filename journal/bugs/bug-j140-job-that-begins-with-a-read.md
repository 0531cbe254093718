# J140: every clone finished a job that began with a read

**Seen.** The parent took job 7. Its next call was `GET /order?id=7`, which passed for a reload, and the refund after it was never seen.

**Cause.** A trial clone's first call fails, and an id in a query looks like a reload's cursor ([F6](bug-f6-job-of-the-parent.md)).

**Fixed in part, by refusal.** The two differ in where the value came from. The node keeps the answers to the parent's calls with effects, such as a `POST`, an `LPOP` or a `SELECT ... FOR UPDATE`.
A number or id in a read that stands in one of those is compared with a second start, as a write is. Times and tokens are left out.

**Test.** `TestJobThatBeginsWithAQueryIsRefused`, over HTTP and SQL, after the advice, and for two harmless reloads.

**Cost.** A second start for a server with such a read. One whose cursor comes from a `POST`, and differs between two starts, needs `repeating_jobs`.

**What failed.** A further trial clone whose reads reached their hosts, and whose writes were held back, was written and run. It refused this job, whatever had taken it. It was taken out again on reading:
with a queue that hands out jobs on `GET`, that clone would take a real job and never finish it, at every deploy. That is [F1](bug-f1-trial-clones-were-killed.md), and worse.

**Still open** (`TestJobThatLooksLikeAReloadIsRefused`). A job that a `GET` took shows the node the same calls as a reload with a cursor, until its read is really answered, if it goes no further on an empty answer. Under TLS a refund and a reload
of one length show the same for ever, and one must be refused and the other not. The line that offers `stale_hosts` now says that no timer may finish a job there.

**Second reading.** The rule was only read, and no sound way to tell the rest apart was seen. Ordinary servers on node-postgres, ioredis, redis-py, psycopg2, SQLAlchemy and pgx were run, and it refused none.

**Narrowed.** After a `GET` with a number in its query that the parent never sent, a further trial clone gets `200` and `{}`, and no call reaches a host. A write that carries that number is compared with a second start
(`TestJobThatAReadTookIsToldByItsWrite`, whose refund was the expected failure's). That costs such a server a trial clone. The expected failure now looks at the answer first. Only the real one would take it further, and a real `GET` may take a job.

**Third reading.** The new rule was only read, and no harmless server was seen that it refuses. The old expected failure's server is now a case that demands the refusal, so that test is stricter.

**Given up, after attempts that failed.** Python's agent was changed to leave out TLS in trial clones whose calls are held back, and run. That refused a job whose next call is a write. The expected failure under TLS, which reads first, still passed,
and a harmless reload that posts its cursor was refused, as was a daily login: the parent's own calls, which excuse that login in the clear, stay hidden. So it was dropped. For a job that a `GET` took, the attempt is the one under "What failed".

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` the queue's host refuses the deploy. An author who lists it all the same gets the job in each clone; taking jobs in the `after_clone` hook is right.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
