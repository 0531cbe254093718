# Running Go's scheduler in a clone

## The problem

In 0.1 the host called the guest once for each request, host calls blocked, and the scheduler ran for one `Gosched` after the
handler. Ordinary programs, run as servers and as functions, showed what that did: a guard before paying charged 30 of 30 buyers
after their deadline, a 1 s `AfterFunc` lost 910 of 2,000 receipts, and a price ticker served the deploy's price once for each
rebirth. Our examples used no timers, so no test of ours could see it.

## Who drives the loop

| Option | |
|---|---|
| Give Go's network poller a descriptor, and block in `poll_oneoff` | Not built. It needs no insides of the runtime, but Go polls only when nothing is runnable, and on WebAssembly no monitor thread does it otherwise. One busy goroutine would hide every reply and hang-up. |
| The host calls an export for each event, which returns at rest | Not built. A call in an `init` function has no export to return from, so it would need a second mechanism. |
| **The guest loops on an import, `wait`** | Chosen. One loop serves `init`, hooks, requests and the end. The export returns for a snapshot or a rebirth, so no guest state is ever on the native stack then. |

The loop must know whether any goroutine can run, and when the next timer is due. It asks the runtime by `go:linkname`
(`pollWork`, `timeSleepUntil`). That ties the SDK to Go's insides, as reseeding already did. All of it is in `sdk/internal/goruntime`,
which at start-up sets one timer of each kind and refuses to run unless it finds them. Patching the runtime with `-overlay`
was rejected on reading: Go refuses it when the toolchain is in the module cache.

Calls and notices have a second socket, with a reader of its own in the node. A request's own way is as it was.

## A goroutine that computes

WebAssembly has no preemption, so `for ctx.Err() == nil { work() }` never ended, and a guard after 300 ms of computing saw no deadline.

| Option | |
|---|---|
| wasmtime's epochs | 6 to 11% on every request, by the first spike, and they stop the guest without entering its scheduler |
| A 10 ms wall-clock ticker in the worker | Not built: 100 wake-ups a second for each instance that is in use |
| **Sleep on the process's CPU clock, and overwrite the running goroutine's stack bound** | What Go's monitor thread does elsewhere. A request of 0.2 ms pays for a twenty-fifth of a tick |

That is unsafe as Go compiles it. For large frames the check adds the frame's size to the bound, which wraps around, and the
function then overruns its stack. `TestGoroutinesThatComputeAreInterrupted` crashed in 5 runs of 5. So the module's checks are
reordered when it is compiled. With that, and a tick of 20 µs that always interrupts, the package's tests pass, but for endless
recursion, which then dies of Go's stack limit and not of wasmtime's.

Wrong guess: that no frame is over 1 MiB, so that one could be refused. Every Go program has them, in the stubs of `reflect.Call`.

## What is unfinished work

Tickers must not hold an instance, and a request's one-shot timers must. But `for { time.Sleep(time.Second); reload() }` is a
ticker made of one-shot timers.

| Option | |
|---|---|
| Timers set while a request's events are handled | Rejected on paper: a loop that fires during one request is that request's for ever |
| Timers of goroutines that descend from a handler | Rejected on paper: a worker from `init` that sleeps for a request's job is missed |
| **All one-shot timers, but those whose goroutine or function had one at rest before any request** | Chosen. It reads the timer heap only at birth and at the end |

A batcher on a ticker is not unfinished work by that rule, and would lose its last batch at every rebirth. So each loop that is due
within the grace runs once more at the end, early. Moving the clock ahead instead would have let `time.Since` expire a hold too soon.
Before a snapshot the same rounds are waited for in real time, so that what `init` or the sample buffered is sent once, and not by every life.

An outside check, with a checkout written from popular libraries, then found what that first version missed:

| Found | Change |
|---|---|
| An overdue timer's channel gives the time at which it was due. A sale closed again for 3 s, and cron ran one overdue job of two | Overdue timers are moved to the present, in order |
| cron, woken early, saw nothing due and slept again: 0 of 3 receipts. Waking a one-shot timer early could also open a sale early | Only tickers fire early. Other loops are waited for, within the grace |
| A request's goroutine that polls on a ticker: 0 of 3 payments confirmed, and nothing logged | Such a ticker is waited for while its ticks lead to calls |
| A reload on every tenth tick served data 30 s old | The deploy's trial runs 64 more rounds, and warns |
| A job for 10:00 runs in every later life | Left: it is what firing overdue timers means. The refusal that asks for `background_hosts` now says so |

## A second outside check

| Found | Change |
|---|---|
| Buyers got the same CSRF token from echo, which keeps a `bufio.Reader` of `crypto/rand` in a `sync.Pool`. A pool survives one collection | All pools are emptied as the last step before each capture, also a refresh's. `sync.poolCleanup` does it with no second collection |
| A ticker loop got a 503 in its last round and queued the item again. The life ended, and nothing was counted | A round in which a call fails earns another, a second later at most, until the grace is over and the loop is cut off. The guest cannot tell whose call it was, or whether the loop kept anything, so a failing reload holds an ending life too |
| gorm's `PrepareStmt` took an advisory lock through a `sql.Stmt`, and held nothing. The guard looked for `*sql.DB` on the stack | A statement notes whether a `Conn` prepared it. If not, and it leaves state, it runs only in a transaction |
| Settings from `BeforeConnect`, and a proxy or dialer on `http.DefaultTransport`, were ignored | Errors. A `net.Dialer` that sets only times passes, since it guards nothing |
| After a timeout `httptrace` said that a request was not sent, and the upstream had it | Its hooks run before the call. A wrong "sent" is the safe error |
| Four clones held one lease, as `wasip1-3`: on WebAssembly Go's host name and process id are constants | See below |

The compiler folds those constants into their callers.

| Option | |
|---|---|
| Warn if the module has the name `os.Hostname` | Tried on two programs. It is in the one that never calls it too, and `os.Getpid` is in neither |
| Replace the function when the module is rewritten | Not built: after inlining there is no function to replace |
| Overwrite the string in memory | Not built: it is also `runtime.GOOS`, and strings must not change |
| **Compile package syscall from an edited copy, by `-toolexec`** | Chosen. The edit also notes that the program asked, so only a read before the snapshot warns. A module that is built by hand does not get it |

A third check found these:

| Found | Change |
|---|---|
| A request's ticker that counts down to a call was dropped with no word | Logged, with the function that started it. Waiting for every such ticker would hold each life for its whole grace |
| A 5-minute `AfterFunc` held the instance for the whole grace, and at a full quota 216 of 300 requests were refused | A sleep or an `AfterFunc` that cannot fire in time is cut off at once. A timeout still holds it, since what it bounds may end sooner |
| Two batchers in a chain lost their contents | Tickers get one last round for each of them, three at most |
| sentry-go has its own transport and drops its errors: 0 of 5 events, and no word | Each refused connection is logged |

Later findings changed several of these answers: [where a loop waits](../bugs/bug-g2-worker-with-a-ticker.md), [far tickers](../bugs/bug-g3-slow-batcher.md),
[a request's ticker](../bugs/bug-g17-countdown.md), [jitter](../bugs/bug-g10-reload-with-jitter.md) and [times of day](../bugs/bug-g7-time-of-day.md).

## A catch-up that fails

If the price service is down, a new life's reload fails and it has only the deploy's prices. A normal server would have had the last
good ones. We fail the start. The price is that a long outage of a host in `background_hosts` stops the function, one rebirth after
another. The alternative was a silently old price, and a right answer comes first.

## A panic, and a timeout

Both used to kill the instance, which now may hold other requests' receipts. A panic costs only its request, as in net/http. After a
timeout the instance still ends, but with its grace if it had other work when that request began.

## What it costs

The first version made a clone with no waiting process 28% slower (9.6 to 12.3 ms). We guessed at the new thread and socket. It was one
import: the worker took its constants from a package that links net/http, so a hundred more initialisers ran before it could start.

The whole change, at 3074406, in turn with 0.1 on one 32-vCPU EPYC, three runs each:

| | 0.1 | Now |
|---|---|---|
| CPU for a checkout at 1,100 a second, µs | 408, 392, 355 | 438, 369, 447 |
| the same at saturation | 291, 273, 249 | 316, 282, 325 |
| first answer of a clone, with a waiting process, ms | 4.23, 3.54, 3.10 | 4.99, 3.55, 3.75 |
| without one | 10.4, 9.0, 7.9 | 10.7, 8.2, 8.6 |
| `onsale-16` without standby, lost, % | 0.013, 0, 0 | 0.003, 0, 0 |
| the same with a ticker, or with an `AfterFunc` for each request | | 0, 0, 0 |
| the same with orders (`extra_orders.go`) | | **30.7, 14.6, 17.9** |

We wanted a request to cost at most a tenth more. The medians say 12 to 16%, and the runs of one commit differ by as much.

The checkout with orders misses by far, and with standby too: 10 to 22% in six runs at b8386f0 and 3690d4c. It is not slow to scale.
All 96 instances of its quota run from the end of the ramp, and serve about 13,500 of the 18,000 requests a second. So a request holds its
instance for about 7 ms, where the quota allows 5.3. Nodes and PostgreSQL share the machine, which is 72% busy. We have not
split the added time between the database, cleaning its sessions and waiting for a core, nor tried a larger quota.
