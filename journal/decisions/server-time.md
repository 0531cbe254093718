# Time in a cloned server

CRIU resumes the monotonic clock where the checkpoint left it. So a new clone served the deploy's price for a whole period, and clones that were
recycled sooner served it for ever.

## Moving the clock

Each restore gets hard links to the checkpoint's images, and its own copy of those that hold time. The age comes from the time of the clocks' file,
so snapshots of 0.1 have one too. A time namespace made by the warden would have moved the clocks, but not these:

- A `timerfd`, a POSIX timer or an alarm is restored with the time that it had left. We count those down.
- CRIU restarts `select` and `ppoll` with the time that they had left, and fails the other waits with `EINTR`. Now it fails those too.
- CRIU 3.17 restores no alarm unless it repeats, which our test found. It gets a period of 68 years.
- **A Node.js trial clone, moved 32 days ahead, made no call at all,** and an outbox was deployed. We put that down to libuv, which counts the rest of its
  sleep in 31 bits of milliseconds. A real snapshot of 25 days would have served first and reloaded afterwards. An empty connection now wakes each clone.

## Telling when it is at rest

A fixed wait is too long for every clone and too short for some. We look at the threads in `/proc` and at the relay, and want three quiet looks 2 ms apart.

The first version passed its own test, and then gave one stale price in 343 orders of the conformance suite. We guessed that the relay had not yet had a core
to notice the call, and closed that gap by asking the kernel for unread bytes. **It failed again.** A loop of new Node.js clones then showed 40 of 200 stale.
A thread that takes one page fault after another is often asleep when its state is read, and has no `wchan` a moment later. Counting faults between looks gave
0 of 200. A sleeping thread without a `wchan` now counts as busy too.

A clone of a small example took this long to be ready for its sample, in ms, on a machine with a load of over 70. Other changes of the same day are included.

| | Before | After |
|---|---|---|
| checkout-node | 36, 53, 42 | 81, 89, 98 |
| seats-java | 85, 98, 168 | 154, 238, 237 |
| seats-python | 31, 42, 52 | 96, 81, 76 |

## Seeing background calls

An outbox usually holds a database connection. That is dead in a trial clone, so its overdue call would fail before the relay saw it. The node takes such sockets
from the stopped clone and connects them again, to a stand-in.

The first bytes of a pool that refills and of an outbox are the same. So the stand-in speaks enough PostgreSQL and Redis to get past logins and pings. With a real
PostgreSQL, node-postgres and HikariCP deployed with a warning, and both were refused once a timer ran a query. What the stand-in cannot read counts as work.

## Recycling

The default budget of 40 MB is less than a young generation. A larger one would be too small for some JVM, and would take room from every node with a memory limit.
So the default is now only what a node sets aside at first, and a clone asks for more as it grows. A budget that the manifest chose stays firm.

In 40 s of `wrk -c4` at the defaults, one clone of Express answered 106,822 requests and one of Java 210,373, growing to 445 MB. Neither was recycled. gunicorn with
`--max-requests 100` answered 8,123 with no error.

## What an outside check found

Someone who had not seen the runtime wrote servers as a team would, and ran each normally and cloned. All of these deployed, and answered wrongly.

| Server | Why we missed it | Now |
|---|---|---|
| A leader by `pg_try_advisory_lock`: four clones, four leaders | We warned of sockets that were open at the checkpoint, but had closed them just before, and node-postgres noticed | The relay reads the parent's statements, and the deploy is refused |
| `LISTEN`, with a reconnect | The same | Refused, unless it reads again or has a hook |
| APScheduler, node-cron | They take an overdue job for a missed one | Found by their paths in memory, and refused or warned of |
| A reload that gets a 500 | Rest was all that we asked for | The start fails, as in WebAssembly |
| Jitter after a timer, and `for _ in range(10): sleep(1)` | The trial lasted a second, and moving the clock ends only one sleep | It lasts 6 s, and longer while a thread counts sleeps |
| A batch of the sample's page views, sent by every clone | Its host was listed | A second trial clone shows the same id |
| SQLite's `randomblob()` | It has a generator of its own | A warning |

A lock is counted off when it is released, since migrations take one at start-up and leave the connection in a pool.

For late calls we weighed three ways, and built one. A running process's time namespace cannot be moved again, and a faster clock would have to be faked in
the preloaded library, which Go does not use. A fixed watch long enough for twenty sleeps would cost every deploy that long, and a node does one deploy at a time. So the watch goes on,
5 s at a time, only while a thread in `nanosleep` keeps waking and no call is made. The server with twenty sleeps was refused after 24 s, on a busy machine. Loops of
`Event.wait(1)` or Java's `Thread.sleep` wait on a futex, as every runtime's housekeeping does, so they get only the 6 s.

Two clones also send the same API key. So only bodies are compared, and a value is let through if the function's files or manifest hold it, or the parent sent it.

None of this sees into TLS, which most hosted databases use. There a lock, a `LISTEN` and a failed reload still pass unnoticed.

## What a second check found

| Server | Why we missed it | Now |
|---|---|---|
| A reload whose answer is cut short | A status line counted as the whole answer | The relay follows the length or the chunks. The clone waits for the rest, and does not start without it |
| A reload that gets `-MASTERDOWN` | Redis's replies were not read | Replies are paired with commands, so that a retry can clear a failure |
| A stale-while-revalidate cache: 50 of 600 buyers got the deploy's price | The sample began the refresh, after the wait for rest | A second wait follows the sample: 0 of 600 |
| node-redis 4 reloads on a dead connection: 200 of 200 stale | The write fails inside the clone, where the relay sees nothing, and the trial had mended that connection | A further trial leaves it dead, and the deploy is refused if the call does not come again |
| A logout on SIGTERM revoked every clone's token | Headers were not compared, since keys repeat there | Refused, if two clones send a credential that the function did not come with |
| ioredis, refused in 4 of 6 deploys | The stand-in took `HELLO` for work | 4 of 4 deploy |
| Django's `ALLOWED_HOSTS` | Probes had the function's name for their `Host` | They have `127.0.0.1:<port>`, or the sample's |

**The trial with dead connections first let node-redis through,** although its Python test passed. Like the others it ran 32 days ahead. We took libuv's 31 bits
for the cause again: the loop then sees the dead socket before the timer, and reconnects in time. At 20 days node-redis 4 was refused twice in two, and ioredis,
which sends a lost command again, still deployed.

The second wait ignores the calls that the sample itself waited for. Otherwise a sample that uses TLS would cost each clone the second of silence, and one that
expects a 401 would never start. The price is that a refresh which fails before the sample is answered goes unseen.

A logout and a last flush can carry the same token, and nothing but the method and the path tells them apart. So only those refuse, and the rest warns.
