# A hunt among Go checkouts

54 checkouts with real libraries, by someone who had not seen the fixes. The first 42 were written before the SDK was read. Each was deployed on three nodes and took 2,100 orders from two buyers,
through a price change after the deploy, a scale-out, another price change, a release and a delete. Prices, ids, and the receipts that reached a host or PostgreSQL were checked. PostgreSQL took only TLS, with `verify-full`.
All but the one with Redis also ran as two normal replicas, which were right, apart from one 401 from a JWKS client's own rate limit. A program with background calls listed `background_hosts`.

The first round was on 6c59824; the seven marked * first ran with some of the fixes. **The last round, of all 54 on 4d43c27, had no lost, doubled, stale or failed order:** 40 ran, and 14 were refused as the documents say.

| Program | First round | Last round |
|---|---|---|
| chi, pgxpool and UUID v7; gin, gorm and go-cache; echo, sqlx, `pq.Array` and ksuid; an outbox; goose and a sweeper* | clean | clean |
| golang-lru, singleflight and ULIDs; ristretto, errgroup and x/time/rate; ttlcache and bigcache; otter; sturdyc* | clean | clean |
| OAuth 2, JWT with a rotated JWKS, and zap; Unleash; a poller with ETags | clean | clean |
| ants; pond; Segment; PostHog*; Watermill*; zerolog's diode | clean | clean |
| Reloads from a `sync.Once`, an actor, a rate limiter, an errgroup, backoff, or that panic on failure; a detached receipt | clean | clean |
| Batches to `CopyFrom` on a timer; loops of `AfterFunc`; backoff's ticker | one or two 429s, as lives ended together | clean, since such lives collect |
| OTLP exporters | all spans lost, [J430](../bugs/bug-j430-transport-of-a-library.md) | clean |
| resty; retryablehttp, gobreaker and zerolog | refused, J430 | clean |
| Stripe*; a copy of the default transport* | | clean |
| Sentry | orders clean; it could not call, J430 | clean, with `background_hosts` |
| gocron with a frequent and a daily job | the daily one ran 15 times, [J431](../bugs/bug-j431-trial-that-never-rests.md) | refused |
| gocron 1 and 2 with a frequent job | passed by J431; version 2 was cut off, [J433](../bugs/bug-j433-loop-of-timer-functions.md) | refused |
| gocron 2 with its excuse*; robfig/cron with its | J433; clean | clean |
| A midnight job beside a reload that exits, over HTTP and from PostgreSQL | deployed, [J432](../bugs/bug-j432-loop-that-exits-in-a-trial.md) | refused |
| robfig/cron, daily and `@every`; gocron, daily; xid; snowflake, twice; sonyflake; `ulid.Make`; go-redis | refused, with advice | refused |
| Prometheus with a push; a request's 10-minute timer; a context that is never cancelled | orders clean, and work reported as cut off | the same |

**Seen and left.** Four of the refused programs are harmless as they are written: three that use a cron library only for a frequent job, and a snowflake whose node number `sdk.AfterClone` leases.
robfig/cron, gocron 2 and that snowflake ran clean with the line that the refusal prints. A context that is never cancelled counts as cut off, though nothing waits for it.
A push to a URL with the host's name gets a false warning about its rounds, and one trial clone logs it as cut off. ksuid once got a warning about repeating values, though none of its ids repeated.

**Not covered:** killed nodes, snapshots older than minutes, `forktree snapshot`, HTTPS hosts, more than four clones, and lib/pq as a driver, which needs a socket.
In the last round a life with background work collected its garbage, so those lives ended only at the release and the delete.

## A further round

Run by a second reader after [J600](../bugs/bug-j600-limits-of-a-transport.md) to J604, on those fixes but without the last changes to collecting, with ten more programs. **It was clean: of 64, 51 ran with no lost, doubled, stale or failed order, and 13 were refused as the documents say.**
Four of the ten called an HTTPS host, one of them with TLS 1.3 only. Four tried `forktree snapshot` under load, which failed as they had no refresh hook. Run again with one, robfig/cron was clean; gocron 2 was refreshed too, but its run ran out of time before its orders were checked. One used a crontab line, and one lib/pq, which is refused with the advice about sockets.
In a run of its own, resty's checkout was clean while one of three nodes was killed; its buyers used the other two. Old snapshots were only imitated, by moving the timers and not the date.

Of what was seen and left above, robfig/cron and gocron 2 now run with no excuse ([J601](../bugs/bug-j601-cron-with-frequent-jobs.md)), the forgotten context is not counted ([J602](../bugs/bug-j602-forgotten-context.md)),
and both false warnings are gone ([J604](../bugs/bug-j604-two-false-warnings.md)). gocron 1 and the leased snowflake are still refused, and the 10-minute timer is still counted ([J603](../bugs/bug-j603-timer-that-only-forgets.md)).
