# Cloning servers by a contract, without guessing

**Problem.** A deploy cloned every server, and guessed from outside whether that was safe. It read HTTP, PostgreSQL and Redis, played hosts to trial clones, moved their dates,
searched memory for libraries' names, followed ids through source text, and started the server up to four times. Fourteen known issues about servers came from that: nine wrong answers
that a guess missed, and five refusals of harmless programs. TLS defeated most guesses, and each fix added another.

**Decision.** [Replicas are the default](replicas-by-default.md). Under `clone:` a deploy enforces only what it can see without reading a byte:

| What it saw | The line that permits it |
|---|---|
| The parent began a connection to a host, even in vain | `clone.warmup_hosts` |
| After the node ended its connections, the parent still had a socket to a host, or opened one again each of three times | `checked_connections` |
| A trial clone whose timers were due began a connection, with no request | `background_hosts` |
| Two trial clones gave out the same ids | `repeating_ids` |

`capture` returns evidence, and the checks in `checks.go` and `preflight` are functions of it. `warmup` went from 47 fields to 14. The checks of hooks, volumes and generators must look at
the live parent, so their findings travel in the evidence. `preflight.Join` makes one refusal of all, with one line for each key.

The first commit took out 4,593 lines and added 807. The checks in `preflight` took about 850 more with them, and the tests shrank by about 2,000.

## The known issues' programs

`TestProgramsThatMisledTheOldChecks` runs every cell. "Breaks" means that the author has pasted a line whose condition the program does not meet, and the test asserts that the harm then shows.

| Issue | Program | Replicas | `clone: true` asks for | With those lines | Recipe: the hook… |
|---|---|---|---|---|---|
| J140 | takes a job under TLS, and refunds it later | each once | `warmup_hosts`, `background_hosts` | breaks: each clone refunds it | takes the job: each once |
| J141 | a bare connection beside a pool | right | `warmup_hosts`, `checked_connections` | breaks: its first use fails | opens it: right |
| J631 | a child shares a connection | right | the same | breaks: the child's call fails | has the child connect: right |
| J730 | a bare `http.client` | right | the same | breaks: the first call fails | opens it: right |
| J630 | a setting on a pooled connection | right | the same | breaks: the setting is lost | makes it: right |
| J390 | a reload fails on a dead connection | fresh | the same | has the snapshot's price, which `max_age` bounds | reloads: fresh |
| J142 | a daily job under TLS | not run again | `warmup_hosts`, `background_hosts` | breaks: each clone runs it | schedules it: not run again |
| J391 | a daily job that retries after hours | not run again | the same | breaks likewise | likewise |
| J70 | a library makes a lock's owner | distinct | **nothing** | breaks: clones share it | makes it: distinct |
| J632 | a scheduler that only logs | right | `warmup_hosts` | right | |
| J650 | a released lock in a global | right | nothing | right | |
| J454 | a client that only pings | right | all three | right | |
| J900 | workers with ids in their paths | right | `warmup_hosts`, `background_hosts` | right | |
| J476 | a timer that only connects | right | the same | right | |

The programs are shortened, and all in Python. Work that would fall due during the pause waits for the warm-up's file to go, and the daily jobs ask their host for the date, so that the test times nothing.
J390's reload fails on a dead socket in place of being cut by the checkpoint, which is chance. J900's workers do not wait for the checkpoint; a program that does is refused for its open call.

## Options

- **Make unlisted hosts unreachable in the warm-up.** Not built. The program's fallback would be in the snapshot, and only the first host would be named. The calls go through, and the deploy fails afterwards.
- **Stop at the first finding.** It took a deploy for each line. A checkout with Express, node-postgres, ioredis and OpenTelemetry now gets one refusal of three lines in 23 s, and clones in 29 s,
  with a reading sample and with one that orders. Its 60 orders had 60 ids, and none of its 465 spans came twice.
- **Run real trial clones although there are findings.** They would each finish the parent's job, in a deploy that fails anyway. With a finding about a host they reach none. If the sample or the hook needs one,
  ids are not compared, the deploy says so, and a repeating id costs a second refusal.
- **Keep the stand-in, so that a ping only warns.** It could tell only without TLS. Every connection now counts, so a pool that refills itself needs `background_hosts`. That is one more word in the same refusal.
- **Move the trial clone's timers by `max_age`.** A daily job would then pass at noon, and fail the renewal before midnight. They move a month. The date does not, so a job that goes by the wall clock alone is not seen.
- **End the parent through a clone of it,** as before. That served a guess. The parent itself now gets SIGTERM once its files are packed.
- **`getpeername` to find held sockets.** It fails on one that is connecting or has been reset, so a heartbeat's dead socket would pass. `SO_PEERNAME` answers for both.

**A wrong guess.** Waiting two seconds for a client to connect again seemed harmless. But a shop that reloads each second over a kept connection then always had one in its snapshot, where it used to have none, and each clone's
first reload would meet a dead socket. Ending all connections a last time and checkpointing at once would put a client that pauses for 0.1 to 0.3 s in the middle of its handshake. So only the connections that took over half a second to come back are ended once more.

## What it gains and costs

A Python server that loads a price and reloads it every 30 s deployed in 10.9, 9.1 and 9.1 s at c10dbb62, and in 3.7, 1.9 and 1.9 s now. The runs alternated, on a busy machine.

- **A clone whose overdue reload fails, or takes over 5 s, now serves.** It used not to start, where the protocol could be read. Its data is at most `max_age` old, and a hook that reloads still fails the start.
  A revision from c10dbb62 has no `max_age`, so it loses that protection until it is deployed again.
- **A sample that calls any host is sent only a few times,** since reads cannot be told from writes. `warmup_requests` warms the compiler for such a server.
- What the warm-up buffered, a logout on SIGTERM and an owner from start-up are no longer refused by their contents. The first shows as a background call if a timer sends it, the second as a warning, and the third not at all.
- A timer of the parent's can reach a further host in one warm-up and not in the next, so a refusal can miss it, and a renewal can fail of it. List the hosts of timers under `warmup_hosts` too.

## Revisions from c10dbb62

Four were published with that release, and its nodes were restarted as this one: a reload beside ioredis without its offline queue, Python's `Random` seeded with the time, C++'s `mt19937`, and one whose reload the checkpoint had cut.
All served the new price or distinct numbers on both nodes. The first three are still cloned. The last runs as replicas, since its clones would need the reading of protocols to know when they have reloaded (`TestOlderSnapshotWhoseReloadWasCutIsOnlyStarted`).
