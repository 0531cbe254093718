# All changes from 0.1 to 0.2.0

This was the changelog of that release. Much of it describes checks that [have since been deleted](../decisions/replicas-by-default.md).

## Formats and protocols

- Stored snapshots are encrypted, also those from before, and 0.1 cannot read them. Images do not pass between old and new nodes.
- A member's record names the format that it takes, which is now 2. Version 0.1 cannot read the record of a function with a setting that it lacks. All earlier records are read as before.
- A data folder notes which catalog it has followed, and how far. A node refuses a catalog that is empty, older or another. Etcd keeps that history under `history/`.
- A server's snapshot keeps holes in `/tmp` and a `/dev/shm` of its own, so earlier versions cannot run it.
- A Go module that is built with this SDK has new imports, and needs this version's nodes.
- Peers also exchange the time and the catalog. The API gains calls and fields, such as `laggards` and `voter_faults`, and loses none.
  A caller must send the new `command` or `order` to be safe from late copies.
- Planners' messages have new fields for a gateway that needs further sites and for a minimum that waits, and a fencing witness can be asked about a peer port. Older nodes ignore the fields, and call that port unanswered.
- A scale request's `order` is a larger number that keeps up with the agreed time. A server's snapshot notes a cut call's exact URL, which older nodes ignore.
- Buyers can get new error codes: `rate_limited`, `snapshot_unreachable`, `answer_dropped`, `streaming_unsupported` and `internal_error`.
- The commands speak only TLS to a node, on loopback too.

## Commands, flags and manifest keys

| | |
|---|---|
| `node --accept-catalog-loss EPOCH` | Has all nodes follow a catalog that is empty or older. A node's refusal names the epoch. |
| `node drain --force`, `node remove --disk-lost` | Go on though stored copies cannot move, or are the last. `node drain` and the new `node stop` also need `--force` on a voter that etcd cannot spare. |
| `node --former-token-file` | Opens stored snapshots after a change of token. |
| `node --trusted-proxy`, `--proxy-header`, `--client-header`, `--client-memory-mb` | Say whose word on a client counts, and bound what clients can make a node hold. |
| `node --fence-command`, `--fence-confirm-command`, `--fence-after` | Set up fencing. |
| `node --standby-mb` | Bounds idle images. `--reserve-mb` now turns standby off, and `--neighbours` is ignored. |
| `build`, `dashboard`, `deploy --image` | Build a Go function's module as a deploy does, print a link to the dashboard, and deploy a container image. |
| `image`, `hosts`, `rate_limit`, `grace`, `samples`, `before_checkpoint`, `secret_env`, `start_secrets`, `connection_limits` | Are new. `share_memory` is now on by default. |
| `background_hosts`, `stale_hosts`, `checked_connections`, `repeating_jobs`, `repeating_ids`, `shared_generators` | Each excuses one named host, job, id or generator from a deploy's checks. |
| `scratch_volumes`, `insecure_registries` | Name an image's Volume that clones may write, and a registry without TLS. |

## New refusals

A deploy says what it found and what to change. Deploy checks has most; the rest are with Go functions, servers and images.

- **Any function:** a revision that cannot start, ids or generators that clones would share, a job for a time of day, background calls that the manifest does not list,
  `hosts` that take another function's name under `--domain`, and a manifest with a second YAML document, a time above a year, or over 256 KiB.
- **A Go function:** an earlier SDK, a database lock, transaction or `LISTEN` that is held at the snapshot, a reload on only some rounds, a cron library with more than frequent jobs,
  trial clones that never rest, and a module from plain `go build` that reads the host name or seeds a generator.
- **A server:** a lock, a lock's owner, a job, a count or a logout that all clones would share, a dead connection that is not replaced, a cache that subscriptions feed, a reload that cannot be read or that clones would skip,
  a MongoDB session, Kafka producer id or NATS inbox that clones would share, a hook that misses workers, a write to a Volume, a registry without TLS, files or a checkpoint beyond `memory_limit_mb`, and a filter, link or socket that would mislead CRIU.
- **Commands:** `deploy`, `rollback` and `traffic` name the nodes that lag, and the last two fail while one may serve a replaced revision. A drain fails if its stored copies cannot move, and a removal if it would lose a last one.
  `scale` refuses an `--id` that was used with other `--nodes`, and `secret set` several lines at its prompt. A server's clone does not start without a secret that cannot be opened.
- **Requests:** `CONNECT`, WebSocket and event streams get 501. A call fails if its transport has a proxy, a dialer or certificates of its own.

## All changes

- A Node.js clone no longer aborts at its first `fetch` on a processor with memory protection keys: servers get no such keys. Deploy them again.
- A deploy no longer takes PostgreSQL's `set_config` for a write. A deploy that waits for a server's daily timer, for up to three minutes, holds up other deploys on its node.
- A deleted function's scale-out is not reported again after its next deploy.
- Nodes that are cut from most of their site spend their idle rights on a hold or a minimum, including those that a lead among them reclaims.
- `node remove` asks the node over a new connection. A hold that was confirmed without etcd is recorded however long the outage lasts.
- A node starts on a catalog of over 64 MiB.
- `scale` refuses an `--id` that was used with other `--nodes`.
- Clones of a Node.js server no longer repeat the ids of nanoid 6, uuid's `v1`, uuidv7, hyperid, uid and hexoid, nor take each other's replies from NATS. Known copies that cannot be renewed are refused, as is a shared NATS inbox in other languages. Deploy such servers again: an older snapshot keeps the flaw.
- Behind a pooler, a node no longer sets `idle_in_transaction_session_timeout`, which could reach other clients. Give the pooler a limit of its own.
- `secret list` names a former value until the last instance with it has ended. `secret set` refuses several lines at its prompt.
- A running voter notices rot in its database, and recovers. Snapshots leave 64 MiB or more of a voter's disk to etcd. With two disks lost, the logs say which voter needs `--recover-catalog`.
- Commands pass over a listed node that alone lacks etcd. A `scale` in a site that is cut off outlasts an earlier one elsewhere. A node too old to read a function is the last to plan for others.
- A server's clone does not start while one of its `secrets` cannot be opened, as after a change of the join token.
- Clones of a Ruby server no longer make the same ObjectIds.
- Each clone has its own MongoDB session in Node.js, Python, Java and Ruby, and its own producer id in kafkajs. They shared them, and confirmed writes were lost. Other known clients are refused, as `mongodb-session` or `kafka-producer`. Deploy such servers again: an older snapshot keeps the flaw.
- `rollback` tells 0.1's refreshes from its deploys. A deploy is refused if one function's `hosts` would have another's name under `--domain`. `status` fails for a function with no `min` that is awaited and cannot start.
- The command that fills etcd reports that it took effect. `list` and `describe` warn when etcd does not answer.
- A server's connection to PostgreSQL with direct TLS is checked for locks and `LISTEN` like any other. Under `connection_limits`, one to it or to MySQL that the server resets keeps its place until the database closes it.
- A server's `allow_hosts` may have one port under both `localhost` and `127.0.0.1`.
- A gateway that is cut from the nearest sites with instances sells through any other that it reaches, once it, its planner and the lead are upgraded.
- A newly built Go function keeps its memory, and is not reborn for its garbage, if a channel guards its state or its log has a buffer. So does one with only a channel as a semaphore, or a log through a wrapper such as `io.MultiWriter`. Like one with a mutex, it may now serve a quarter to a third fewer requests, and after a call that hangs its instance takes none for 10 to 20 s; give calls the request's context. Every function's rebirths are logged: the first, the tenth and so on.
- When a newly built Go function's work is cut off, the log also counts the calls that were still waiting their turn.
- A stored copy whose opening hangs stops counting after 5 s, and is made again elsewhere. A node whose disk hangs still stops on SIGTERM.
- Before it powers a node off, the lead has every other member try its peer port, and those of its site its gateway too, and any answer spares it. **A fencing command is killed** if its node comes back while it runs.
- A clone waits for a cut reload even if another loop calls the same path, so a server that is always going through pages or ids can take up to 20 s more to start (13 s in place of 0.7 s with 40 pages), and requests may get 429 meanwhile. `stale_hosts` lifts that. SQLAlchemy's and Django's connections keep their settings after a `RESET`, and if a timer replaces them in the parent.
  A deploy refuses a connection that a parent and its child both speak on in more cases, and no longer refuses redis-py's `ping` under TLS.
- A deploy refuses a server's daily job also if a frequent timer writes to the same database, if it is under 70 minutes away and begins with a read, if it is under three minutes away, or if its statement to PostgreSQL has one of the lengths that hid it.
- A Go function's request that is hung up on while it waits for a cache's first reload makes no write with the deploy's data. All of a request's goroutines now wait for that reload before they write. Both need a new build.
- A gateway sells through its one link even if that node is cut from the lead. A `min` waits no more than 10 s for a named node's image. `delete` removes older revisions' patches at once, and `status` names a node that alone lacks etcd.
- Other sites sell through a node that is cut from its own, and a gateway tries more of a site's nodes if its first two do not answer. A holder that lacks etcd still replaces a lost copy.
- **A manifest of over 256 KiB is refused,** since its later revisions failed. A backup's last pass must end within ten minutes of saving etcd.
- `deploy --traffic 50` leaves the main revision as it was. `snapshot` names the revision that undoes a server's refresh, `secret set` names a canary that has the former value, and `status` does not count a copy that its node cannot open, as on a failed disk. Such a copy is made again.
- What a server wrote before it exited reaches a slow host, for which a node's stop may take 10 s longer; the systemd unit now allows 75 s. An ended instance's connection keeps its place under `connection_limits`
  until the host closes it, for up to an hour. A server's TCP keep-alive and user time-out apply to the real connection.
- `invoke` sends `Host` and repeated headers, and `--json` adds `body_base64` for a body that is not UTF-8. An interrupted command says that it may have taken effect. A steady reader gets a large answer however long that takes, unless its node stops.
- In newly built Go functions, `DisableKeepAlives`, `Request.Close`, `CloseIdleConnections`, `IdleConnTimeout`, `MaxConnsPerHost` under HTTP/1 alone, and a transport's choice of HTTP/2 hold, and so do the lifetimes of database connections. A `#` in `URL.RawQuery` is sent.
  For every function, a call is sent no more often than net/http would send it, an idle connection is closed after 90 s, a release's 513th connection on a node waits for room instead of failing, and `pool_max_conn_lifetime` in a database's address holds. A loop whose URL has `os.Getpid()` gets no false warning.
- A Go function's daily job is not repeated by new instances because start-up logged in, because it writes in a batch or a copy, or because it tries again from a `select`.
  These need `forktree new --update-sdk` and a deploy. A deploy refuses a job in one minute of the day beside a heartbeat (`repeating_jobs`).
- In newly deployed servers, SQLAlchemy and Django keep PostgreSQL's settings when a clone replaces a connection, if start-up made them after the connection's own hooks.
  A deploy refuses a stored function's lock on a connection of theirs or Active Record's, and a child that speaks on its parent's connection. A lock that Node's redlock has released needs no excuse.
- In newly deployed servers, Python under uWSGI or Apache draws its own random numbers in each clone, and a clone serves only once clients such as ioredis have reconnected.
  SQLAlchemy without `pool_pre_ping`, Django's `CONN_MAX_AGE`, a `pg` pool with no listener for errors, a pool of processes, node-redis's `pingInterval` and asyncpg's statement names no longer fail the deploy.
  In newly deployed servers a clone waits for a reload that its checkpoint cut, and a `rand_r` that the parent drew from is renewed, as are an `mt19937` from a short `seed_seq` and a static glibc's `rand`.
  Busy workers with ids in their paths are no longer refused.
- **A lone voter that restarts waits for half of the other nodes,** or for `--recover-catalog`. A node notices a restored catalog however many commands it has missed.
  `forktree status` fails while a node is behind or serves a replaced revision, or a voter is frozen.
- A stopping node closes its gateway without waiting for its stored copies to move, and small ones move side by side.
- A planner that can get the catalog neither from etcd nor from a peer gives way to the next for the nodes that are ahead of it, and no longer holds them to an old release.
- A disk that hangs no longer holds up other nodes' deploys and repairs, nor a copy of an image that another node has. A log that is not read no longer stops a node; beyond 4 MB, lines are dropped and counted.
  A replaced secret reaches a server even if the node that took its snapshot cannot publish, and no clone takes a request while a secret's file is out of date.
  A deploy whose second copy takes over ten minutes no longer loses its first.
- A node whose copy of an image found no holder starts no more lazy clones of it, so buyers get 503 `snapshot_unreachable`. Sites that are short of processors fetch fewer chunks twice.
- **A server's deploy also refuses** a Go program's own daily loop, a sleep until a time of day, a daily job that first logs in or retries slowly, a write on a period of over 12 hours, and a job that begins by reading what the parent had taken (`repeating_jobs`),
  an owner from start-up in a library for locks or at the top of a Perl or PHP script (`repeating_ids`), a connection beside a pool that trial clones do not replace (`checked_connections`), and a rare call beside a long poll that four checkpoints in a row would cut.
- redis-py excuses a server's held connections only to the hosts and ports that it has called. So do urllib3, httpx, aiohttp and Ruby's clients.
- aiohttp and redis-py's asyncio client replace the parent's connections in a clone though their loop runs only for a request.
- A server's deploy knows MySQL by its greeting, so its locks, pools and jobs are judged alike on every port.
- Under TLS, HikariCP, DBCP, c3p0, Tomcat's pool, `pgxpool` with a minimum, Rails on PostgreSQL or MySQL and Ruby's `redis` need no lines in the manifest. Puma and Mojolicious keep their workers in a clone of an old snapshot.
- Under `connection_limits`, a closed connection keeps its place until its host can be reached again, so a failover frees places after up to 20 s.
- **A server with `allow_hosts` is refused if it keeps an id from start-up** (`repeating_ids`), and any server if it has drawn from Rust's `ThreadRng` (`shared_generators`).
- In newly deployed servers, C's and Perl's generators and C++'s `mt19937` are renewed in each clone, a sleep with no remainder no longer ends early, and an image's inode numbers differ as floats.
  A warm-up ends early once over 128 processes are unreaped.
- A server can be deployed if it holds a semaphore from `sem_open`, a deleted file of over 64 MB, or a file whose name is not UTF-8.
- A newly deployed server's clone runs only if its descriptors and mapped files are its parent's. A server that holds `/proc/kallsyms`, a `pagemap` or the like open is refused.
  A failed unmap loses no swapped page, and a clone cannot spoil its siblings' image. A deploy with secrets warns if an image's `User` is an account of the node's.
- **A Go function with a goroutine, a timer or a lock of its own collects its garbage** in place of being reborn, so its buffers and caches last as a server's do. That needs `forktree new --update-sdk` and a deploy.
  So does one that writes to an atomic. Such a life also outlasts garbage that passes `dirty_budget_mb`, and a request that times out, if its handler returns within `grace`.
  A daily loop's overdue round fails a write that start-up did not make, unless `repeating_jobs` lists its host or database.
- A Go function's ending life empties a queue beside a reload in the same loop, and counts what requests left in channels, or with a goroutine that has no timer, as cut off. `runtime.GC` in a handler returns.
  It sends a batch that waits for an age within `grace`, and spends no time on a loop that only ticks. A deploy runs two real rounds of the loops that call with no request. A build fails on a Go whose source its edits do not fit.
- A Go function's own `http.Transport` calls through the node, so OTLP exporters, Sentry, Stripe, resty and retryablehttp work as they are. Their background calls need `background_hosts`, as any do.
  A deploy sees a schedule beside a loop that exits on a failed call, or in gocron beside a frequent job, and refuses a program whose trial clones never come to rest (`repeating_jobs`).
  robfig/cron and gocron 2 need no excuse if all their jobs are frequent. The node keeps to a transport's TLS versions, cipher suites, curves and shorter times to connect. A context that nothing waits for is not counted as cut off.
- A Go function's frequent loop that goes by the date is no longer refused as a daily job. A loop that counts its ticks gets no extra ones early as a life ends, and is counted as cut off if it was about to call.
- `scale --nodes` takes the rights that it needs from instances that serve demand on other nodes, and no longer times out beside them.
  **It takes none from a `min` or a window before a successor is ready,** so it fails if those use the whole quota on other nodes.
  A `min` that fills the quota on the named nodes meets the request however it is spread, if each has an instance. Such a `min` starts out on up to four nodes, where it might have taken fewer. At its first deploy it waits up to 5 s for all nodes to report it, and up to 10 s in all for their images.
- A stored copy stops counting while its regular check hangs on the disk, and another is made.
- **A Go function's ending life** waits for a worker's queue and a request's ticker, gives every loop a last round, and runs `OnFlush` beside a stuck call.
  It ends before `memory_limit_mb` does. A new life waits for a reload's jitter, seeds its `math/rand` generators anew, and tells its own node's time.
  A request that would get the deploy's data from a cache that is reloading it fails with 502.
  A request that overtakes a cache's first reload in a life is run again if the function is `idempotent`, and otherwise fails if the data has changed. `stale_hosts` excuses a host or a database.
  To tell which seeds replicas share, a deploy may run its start-up a second time, and a refresh a hook that only reads.
  A deploy refuses known id libraries (`shared_generators`), jobs by the time of day or on a daily ticker (`repeating_jobs`), a reload on only some rounds,
  a module from plain `go build` that reads the host name or seeds a generator (use the new `forktree build`),
  and **an earlier SDK: run `forktree new --update-sdk`.** Snapshots from before keep their SDK's faults until they are deployed again.
- `/readyz?function=NAME` says whether a node can serve that function. Large answers take turns by client on a link, and one client's flood of health checks is slowed.
  A cloned server hears of hang-ups for a quarter of its `concurrency` at a time, and of none whose request's body has `GET` in it. With a `concurrency` under 4 it hears of its first after a quarter of the `timeout`.
- **A server cannot make its clones root, or exhaust its node.** A deploy is refused for a seccomp filter, link or socket that would mislead CRIU,
  and for a checkpoint or files beyond `memory_limit_mb`. Holes in `/tmp` are kept; earlier versions refuse such a snapshot. An image that a server has run from is freed, not overwritten.
- Signals during a restore, `MADV_COLLAPSE` and calls that fail no longer change a clone's memory. In newly deployed servers, `sleep` and `usleep` count the snapshot's age.
- Steady readers and uploaders are no longer cut off: large answers that would find no room get 429, or else 503 `answer_dropped`. One client's share of a gateway's memory and of a link is bounded.
  A request that Node.js or the like goes on with after a hang-up keeps its place among `concurrency`. At a node's own name `/function/NAME/` goes to that function, whatever `hosts` say.
- **Fencing needs proof:** a lead that hears from most members, a neighbour that has seen the gateway answer, and one more second of silence before the command. Windows and holds go by the time that most members agree on.
  A function's text can no longer stop planning or `status`. A manifest with a second YAML document or a time above a year is refused, and so is a hold above 100 years.
- A request is run again only if the revision that ran it is `idempotent`, and only by one that is. `CONNECT` gets 501, and a panic in a gateway 500 `internal_error`.
  A cloned server's request says `Connection: close` if its body looks like HTTP. A client's TLS handshake may have 16 KiB, and a header at the control or metrics port 32 KiB.
- **A node refuses a catalog that is empty, older or another,** at every start, until one node is given `--accept-catalog-loss`.
  A voter refuses a backup that was copied over its folder. A node that has lost etcd follows releases through other nodes, and a full embedded etcd makes room by itself.
- **A Go function that holds a database lock, transaction or `LISTEN` at its snapshot is refused.** A failed reload is made good only by the same call, and nearly every SQL error counts as one.
  A stalled host holds up only calls to it, wrapped SQL drivers give their sessions back, and the bodies of open calls are bounded. Projects get the SDK's part with `forktree new --update-sdk`.
- **A server's deploy refuses more:** a lock's owner, a job or a count that all clones would share, a job for a time of day, a dead connection that is not replaced,
  a cache fed by subscriptions, and background calls that it cannot read. It may start the server a second time to tell. `stale_hosts`, `checked_connections`, `repeating_jobs` and `shared_generators` excuse each by name.
  Generators seeded from the time are renewed, and so are Ruby's, PHP's, NumPy's, SQLite's, nanoid and ObjectId.
- **A server's clone serves only once its `ready` path says so,** and does not start while a reload gets no answer. A deploy's parent and trial clones end with SIGTERM and `grace`.
- **Deploys and refreshes are refused while any member runs an older version.** Version 0.1 cannot read the record of a function that is then deployed with settings which it lacks.
- **A node serves a replaced revision for 40 s at most,** and then forwards or refuses. With memory for one image, the old revision stops first.
  `deploy`, `snapshot`, `traffic`, `rollback`, `revisions` and `status` name the nodes that are behind or silent; `rollback` and `traffic` fail while one of those may serve.
- **A server's requests come from 169.254.7.1,** and not from loopback, also for those already deployed. Have it trust that address as its proxy. Servers from a folder keep their daemons, and see PHP's settings.
- **A clone's memory has one measure,** with its `/tmp` and without its snapshot, so fewer clones with large files fit a node. A server may call a host on its own port. Nodes for servers need BPF and overlayfs.
  `/dev/shm` is no longer `/tmp`.
  A deploy refuses a hook for workers that are handed connections behind a proxy, and a lock on a file of the node's.
- **An image's Volumes are read-only in clones,** and a server that is seen to write there is refused, unless `scratch_volumes` lists them. A registry needs TLS, or `insecure_registries`.
  That holds for older snapshots too, and one with a file open for writing there must be deployed again.
- **A drain or a stop moves a node's stored copies.** `node drain` fails if it cannot, short of `--force`, and `node remove` refuses a last holder, short of `--disk-lost`.
  `status` names kept revisions that are short of copies, and `rollback` and `traffic` refuse one that has none. **A backup must copy every node's snapshots.**
  A node with `--former-token-file` starts only once its copies open with the new token. Where functions limit one host differently, the lowest `connection_limits` holds.
- **Lazy forks get what requests are reading first,** also between sites, and take requests only when they would answer in time. Scenarios have `working_set`, and reports the steps of each copy.
- **A function can be a container image**, by `image:` or `deploy --image`. A deploy may have up to 16 GiB, not 256 MB, and shows its build's output.
- **A server's hooks reach all its workers,** or the deploy is refused. Its TCP connections to itself live on in clones,
  and it can open `/dev/stdout` and pseudo-terminals. A function's own `Date` header is passed on. `scale` waits for a node that is still trying CRIU.
- With `--fence-command`, dead nodes' quota is used again without a person. A node that restarts while etcd is down
  forwards requests. `node stop` is new, and it and `node drain` ask for `--force` on a voter that etcd cannot spare.
- **A server's clones are fast with no tuning.** They share memory by default (`share_memory: false` copies it), and a deploy measures their memory and concurrency.
  It warms up until compiled code settles, so **a sample that only reads may now run thousands of times**, with any further `samples`.
  There is a checkout in Java, and `bench`, `sim` and `fleet run` take `--runtime wasm`, `node` or `java`.
- **Stored snapshots are encrypted** under the join token, also those from before. Changing the token now takes `--former-token-file`.
- Each cloned server has a cgroup. Newly deployed ones run under Docker's default seccomp profile, as a user of their function's own.
- **Admission is fair between clients** under overload, and a manifest can set a `rate_limit`.
- A cloned server gets secrets, as files or variables, and a new snapshot when one that it started with is replaced.
  It also gets a `before_checkpoint` hook, DNS, wildcards in `allow_hosts`, and `connection_limits` for the whole fleet.
  A deploy says how much of the fleet its snapshot does not fit.
- **Host names** come from the manifest's `hosts`, and a local cluster serves `<name>.localhost`. Functions get `Forwarded`, `X-Forwarded-Proto` and `X-Forwarded-Host`.
  A balancer's own `X-Forwarded-` headers now count only if it is a `--trusted-proxy`. `--proxy-header` adds `Forwarded` and the PROXY protocol.
  WebSocket and event streams get 501 `streaming_unsupported`.
- A cloned server's answer gets no guessed `Content-Type`, and one with trailers is a 502.
- **Idle memory holds images** (standby, `--standby-mb`), and a wanted one overwrites the least wanted in place.
  `--reserve-mb` keeps the blank of 0.1 instead. `make test-quick` is now `make test`, and `make test-long` has the rest.
- A deploy that lowers the quota no longer reports success early when a refresh or another deploy follows it. `traffic` and `rollback` wait for the quota too.
- A cloned server's new outbound connection is no longer reset when its node freezes during the handshake.
- A deploy refuses a server's folder with a link that would dangle only in clones. Servers see their node's `/etc/mime.types`, `fonts`, `services` and `protocols`.
- A cloned server waits for a refresh that its sample began, and does not start if a reload is cut short or Redis refuses it. A deploy refuses a logout
  that all clones would share, and a reload that is lost on a dead connection. Redis's `HELLO` is no background call. Probes send `Host: 127.0.0.1:<port>`.
- A deploy refuses a server whose clones would all lead, miss notifications, skip a reload or resend a buffer,
  which takes 5 s more if it has `allow_hosts`. A clone whose overdue call fails does not start. Work that is cut off shows in `logs`.
  Revisions from 0.1 get the default `grace`.
- Survivors agree on their planners whichever nodes die, and planning goes round cut links. `status` warns of a split, and
  `/readyz` fails on a node that can serve nobody. A burst no longer swamps the nodes that hold the image.
- A canary gets no more than its share at a full quota. A `scale` counts no instance that a release is replacing, and gives the true reason when it fails.
- `status`, `describe`, the dashboard and the metrics say how many instances in how many seconds
  a sale would get now, and two alerts fire when that is under the quota. `tree` and `explain` tell standby copies from forks.
- A node that loads its stored copy before any request stays within the standby limit, and leaves it on disk if it does not fit.
- **A cloned server could read zeros in place of its memory** if its threads used `realloc` or `mremap` at once, or one forked. It no longer can.
- A real checkpoint and restore decides whether a node's CRIU works. The shim copes with AMX, and CRIU 4.1 and 4.2 work.
- Clones keep exact file times, inode numbers in `/tmp`, socket options and limits. Newly deployed servers have no keyrings, user namespaces
  or io_uring, and `memfd_create` and other shared memory count against `memory_limit_mb`.
- `bench`, `sim` and `fleet run` take `--standby`, and `fleet run` takes `--seed`. Scenarios may have `standby_mb`, `slow_nodes`
  and `start.nodes`, and reports give `idle_mb`, `recovered_s` and `copy_cpu_s`. The earlier `burst-32` is now `burst-32-one-machine`.
- A Go function's clones share no `sync.Pool`'s content, such as echo's CSRF tokens, and no host name. A background loop whose last
  round fails gets more rounds. A proxy or dialer on `http.DefaultTransport`, a request's trailers, session state from a pool's `sql.Stmt`
  and settings from `BeforeConnect` are errors, where they were ignored. `httptrace` and `http.ResponseController` work.
- Time runs in a Go function: calls overlap, deadlines and hang-ups cancel, and goroutines and timers go on after the answer. A new life
  runs its overdue timers before it serves, and an ending one has `grace` to finish. `sdk.OnFlush` empties buffers, a panic
  costs only its request, and `TZ` works. Build again to get these; what still differs fits on a page.
- `sdk/postgres` runs pgx itself, so values and errors are pgx's, and it offers a `pgxpool.Pool`. Sessions are
  cleaned between loans and kept apart by release. Transactions may overlap, and outlive a request. The soak pays and writes orders.
- A cloned server is checkpointed at rest, runs its overdue timers before it serves, ends by SIGTERM,
  and is no longer recycled at the default budget. Each request has its own connection, which costs about 0.3 ms of CPU with Node.js.
  Its outbound connections open, fail and end as the real ones do.
- Clones of Node.js, Python and Java servers, and of any that use OpenSSL, draw their own random numbers with no hook.
- A deploy tries clones, and is refused if they repeat ids or make background calls that the manifest
  does not list. Its warnings are also in `--json`.
- Outbound calls behave as with `http.DefaultTransport`, on connections that belong to one release. Dialling a socket says what to use.
- `--memory-limit-mb` holds during a request. Compiling, tables and output are bounded, and a deploy's errors quote no secret.
- A client's hang-up reaches its request on any node, and takes it out of the queue. Functions get the client's real
  address; `--trusted-proxy` names the load balancers to believe. An answer to HEAD keeps its `Content-Length`.
- What clients can make a node hold is bounded by `--client-memory-mb`, and crowds of idle or stalled ones are dropped before slow buyers. A panic in a request no longer ends the node.
- A late or repeated command cannot undo a later one; of two that overlap on one thing, the second fails. `rollback` returns to the
  code before, whatever was refreshed since. `node drain` and `node resume` need etcd.
- A revision that cannot start fails its deploy. A `min` or a window that cannot be met warns, and a snapshot with no reachable
  copy gives 503 `snapshot_unreachable`; `status` shows both.
- The commands verify a node over TLS before they send the token, on loopback too, so upgrade the nodes first.
  `forktree dashboard` prints a link that works once, and `/?token=` is gone.
