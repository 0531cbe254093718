# Bugs

A review of 1cf09d3 reproduced those from A to I. Each page says how the bug showed, its cause, its fix and test, what that cost, and what a second reader found.
Those that are still open are the [known issues](../../docs/known-issues.md). [promise-checks](../measurements/promise-checks.md) has the runs of an outside checker.

## What is stored

- [A6](bug-a6-retiring-loses-revisions.md): retiring two servers destroyed stored revisions
- [A8](bug-a8-copies-stay-in-one-site.md): both stored copies stayed in one site
- [C5](bug-c5-copy-rebuilt-uncompressed.md): a lost copy was rebuilt uncompressed
- [C6](bug-c6-ready-before-rekeying.md): nodes were ready before the new token opened their copies
- [C11](bug-c11-rot-beneath-the-cache.md): rot on the disk went unseen while the file was cached
- [C12](bug-c12-another-catalog.md): nodes accepted an empty catalog, and deleted every snapshot
- [C13](bug-c13-folder-removed.md): a node whose folder of snapshots was removed stored nothing
- [D7](bug-d7-log-purged-early.md): large writes left every voter's disk damaged
- [D9](bug-d9-full-database.md): once embedded etcd had been full, nothing worked again
- [I4](bug-i4-backup-lacks-revisions.md): the backup recipe left out kept revisions
- [I12](bug-i12-backup-copied-over.md): a backup that was copied into place was silently not restored

## A clone's memory, and its wall

- [C3](bug-c3-signal-during-restore.md): a signal during a restore made a lazy clone read zeros
- [C8](bug-c8-heap-in-anothers-socket.md): one function's host received another function's heap
- [C9](bug-c9-collapse-reads-missing-pages.md): `MADV_COLLAPSE` let a clone read pages that had not come
- [C10](bug-c10-failed-call-changes-memory.md): a call that failed changed a clone's memory
- [H1](bug-h1-filter-keeps-root.md): a server's seccomp filter left its clones root
- [H2](bug-h2-root-follows-link.md): CRIU followed a server's link, and gave clones root's file
- [H3](bug-h3-sparse-file.md): a sparse file made the deploying node run out of memory
- [H4](bug-h4-deep-folders.md): a clone's empty files made its node run out of memory
- [H5](bug-h5-blocking-userfaultfd.md): a clone stayed alive for ever, and kept its node from stopping
- [H6](bug-h6-files-not-counted.md): clones' files were not counted against the node's memory
- [H7](bug-h7-registry-over-http.md): a registry's login went in the clear
- [H8](bug-h8-secret-bytes.md): `secret_env` changed a secret that is not UTF-8
- [H9](bug-h9-escaped-secrets.md): a URL-encoded secret was logged
- [H10](bug-h10-pipe-holds-deploy.md): one deploy hung for good, and blocked all later ones
- [H11](bug-h11-symbols-share-a-name.md): a library of 2 MB made the deploying node run out of memory
- [H13](bug-h13-checkpoint-without-limit.md): a checkpoint had no limit on memory
- [H14](bug-h14-open-calls-take-gigabytes.md): one request's open calls took gigabytes of its node's memory

## Commands, quota and planning

- [A1](bug-a1-planner-without-etcd.md): one planner without etcd held healthy sites to the old release
- [A2](bug-a2-republish-restores-old-quota.md): a secret's republish undid a confirmed quota
- [A4](bug-a4-success-while-replaced-revision-sells.md): release commands reported success while a replaced revision still sold
- [A5](bug-a5-isolated-lead-fences.md): an isolated node powered off its healthy neighbours
- [A9](bug-a9-wrong-clock-ends-hold.md): one wrong clock ended a hold after a restart of all nodes
- [B1](bug-b1-memory-for-one-image.md): a node with memory for one image served the old revision for good
- [B3](bug-b3-deploy-among-old-nodes.md): half way through an upgrade, a deploy never reached old nodes, and an old node erased its settings
- [B8](bug-b8-refreshes-outpace-a-copy.md): a node that missed a refresh kept its old prices for as long as refreshes went on
- [C1](bug-c1-stored-release-loaded-once.md): a node that stored a snapshot could serve the replaced revision for good
- [C2](bug-c2-canary-loaded-once.md): after a pause, a split's smaller side got no traffic on the nodes that store it
- [D1](bug-d1-log-line-stops-planning.md): one function's log line stopped planning for all
- [D2](bug-d2-permits-kept-after-a-stop.md): a clean stop kept the places under `connection_limits`
- [D3](bug-d3-quota-leaves-with-the-node.md): the quota of a deploy left with the node that finished it
- [D5](bug-d5-named-nodes-cancel-the-minimum.md): `scale --nodes` cancelled a function's `min`, or said ready with nothing on the named node
- [D10](bug-d10-many-functions.md): a node with rights of over 510 functions could be neither removed nor fenced
- [D11](bug-d11-far-from-etcd.md): rights never left a node that was far from etcd
- [D12](bug-d12-hung-voter.md): nodes stopped following the catalog when their voter's disk hung
- [D13](bug-d13-frozen-voter.md): `node stop` counted a frozen voter as sound
- [I2](bug-i2-fenced-behind-balancer.md): a node that only its balancer reached was powered off while it sold
- [I3](bug-i3-recovered-history.md): after `--recover-catalog`, nodes that had been away sold a lost release
- [I5](bug-i5-wrong-clock-misses-window.md): one wrong clock missed a scheduled on-sale
- [I6](bug-i6-higher-connection-limit-won.md): a function with a limit of 2 connections opened 8
- [I9](bug-i9-extreme-values-overflow.md): three extreme values were accepted, and overflowed
- [I10](bug-i10-deletion-at-a-compaction.md): a node that had been cut off kept a deleted secret
- [I13](bug-i13-scale-out-without-an-outcome.md): an automatic scale-out got no outcome if a site's only node crashed

## Requests

- [A3](bug-a3-request-ran-twice.md): a request ran twice in code that is not idempotent
- [A7](bug-a7-stop-hangs-up.md): a stopping node hung up on requests within their timeout
- [B6](bug-b6-slow-requests-among-quick-ones.md): one address hid its slow requests among quick ones
- [B7](bug-b7-strangers-at-the-private-ports.md): strangers at the control port could hold any amount of memory
- [E1](bug-e1-instance-stalls-between-requests.md): an instance that stalled between two requests was lost for good
- [E2](bug-e2-one-address-filled-the-gateway.md): one address kept nearly all new buyers from connecting
- [E3](bug-e3-connect-made-a-tunnel.md): CONNECT made HAProxy open a tunnel
- [E4](bug-e4-steady-readers-cut-off.md): steady readers had their answers cut after the function had run
- [E7](bug-e7-body-taken-for-a-request.md): a body reached a cloned server as a second request
- [E8](bug-e8-stop-drops-relayed-requests.md): a stopping node exited with requests that it had passed on
- [E9](bug-e9-large-answers-closed-a-link.md): one address's large answers closed a link to another function's buyers
- [E10](bug-e10-hang-ups-passed-concurrency.md): a bot that hung up got past a server's concurrency
- [I7](bug-i7-one-bad-certificate-pair.md): one bad certificate pair stopped the renewal of all the others
- [I8](bug-i8-wildcard-took-a-nodes-name.md): a wildcard host took a node's own name
- [I11](bug-i11-no-warning-to-the-balancer.md): a cut-off node never warned its balancer
- [I15](bug-i15-long-tls-hellos.md): stalled TLS handshakes grew a node by 2.5 GB

## Go functions

- [G1](bug-g1-seeded-generators.md): buyers got the same ticket codes from a seeded generator
- [G2](bug-g2-worker-with-a-ticker.md): a worker with a ticker lost its queue at every rebirth
- [G3](bug-g3-slow-batcher.md): a batcher with a ticker longer than the grace lost its batch
- [G4](bug-g4-out-of-memory.md): a clone ran out of memory before it was reborn
- [G5](bug-g5-flush-beside-a-slow-call.md): one slow call kept OnFlush from running
- [G6](bug-g6-inherited-database-lock.md): a lock taken at start-up made every clone the leader
- [G7](bug-g7-time-of-day.md): jobs for a time of day ran in every life
- [G8](bug-g8-lock-timeout-in-reload.md): a reload that met a lock timeout brought back the deploy's price
- [G9](bug-g9-failed-reload-forgiven.md): one show's failed reload was forgiven by another's success
- [G10](bug-g10-reload-with-jitter.md): a reload with jitter served the deploy's price
- [G11](bug-g11-revalidating-cache.md): a cache that revalidates in the background served the deploy's data
- [G12](bug-g12-first-answer-lost.md): a new session's first statement committed, and its answer never came
- [G13](bug-g13-stalled-host-stops-all-calls.md): a stalled host stopped every other call
- [G14](bug-g14-wrapped-driver-keeps-sessions.md): under a wrapper of the SQL driver, idle connections kept the node's sessions
- [G15](bug-g15-connection-lifetime.md): SetConnMaxLifetime made a function refuse most buyers
- [G16](bug-g16-wrong-clock-at-deploy.md): one wrong clock at deploy froze time.Now on other nodes
- [G17](bug-g17-countdown.md): a countdown on a request's ticker was dropped
- [G18](bug-g18-earlier-sdk.md): a project with 0.1's SDK deployed with 0.1's wrong answers
- [G19](bug-g19-refresh-buffers.md): what a refresh buffered was sent by every life
- [G20](bug-g20-ready-made-module.md): in a ready-made module all clones had one host name
- [G21](bug-g21-batch-deadlock.md): batches of certain sizes deadlocked

## Cloned servers

- [F1](bug-f1-trial-clones-were-killed.md): trial clones were killed with their jobs
- [F2](bug-f2-owner-of-a-lock.md): clones shared the owner of a lock
- [F3](bug-f3-age-taken-for-lag.md): an old snapshot's clones could not start
- [F4](bug-f4-reload-that-hangs.md): a clone served while its reload hung
- [F5](bug-f5-requests-from-loopback.md): pages for local callers were open to every buyer
- [F6](bug-f6-job-of-the-parent.md): every clone did the job that the parent had taken
- [F7](bug-f7-one-measure-of-memory.md): a growing clone was killed, and never replaced gracefully
- [F8](bug-f8-children-counted-twice.md): starting a subprocess killed a server that used half its limit
- [F9](bug-f9-permits-of-silent-hosts.md): after a failover, `connection_limits` kept the fleet out
- [F10](bug-f10-abandoned-calls.md): 256 abandoned calls cut a clone off from a healthy host
- [F11](bug-f11-clone-that-is-not-ready.md): clones served while `ready` said 503
- [F12](bug-f12-calls-to-the-own-port.md): a call to a host on the server's own port reached the server
- [F13](bug-f13-hooks-behind-a-proxy.md): behind nginx, a hook reached one worker of Node's cluster
- [F14](bug-f14-sleep-ignores-age.md): `sleep` ignored the snapshot's age
- [F15](bug-f15-seeds-from-start-up.md): generators that were seeded at start-up repeated in all clones
- [F16](bug-f16-common-generators.md): seven common generators repeated ids
- [F17](bug-f17-lock-under-tls.md): under TLS every clone thought that it held the advisory lock
- [F18](bug-f18-reload-under-tls.md): under TLS a failed reload let clones serve the deploy's price
- [F19](bug-f19-job-for-a-time-of-day.md): a daily job ran again in every later clone
- [F20](bug-f20-cache-fed-by-messages.md): a cache that follows Redis messages kept the deploy's price
- [F21](bug-f21-dead-pooled-connections.md): each pooled connection failed a buyer in every clone
- [F22](bug-f22-counts-of-the-warm-up.md): every clone reported what the warm-up had counted
- [F23](bug-f23-volumes.md): what a clone wrote in an image's Volume was lost
- [F24](bug-f24-php-settings.md): PHP from a folder ran without its settings
- [F25](bug-f25-retried-statement.md): a statement that was retried still failed a clone's start
- [F26](bug-f26-threads-ran-out.md): threads ran out far below 1,024
- [F27](bug-f27-hook-and-held-files.md): a hook switched off the check of held files
- [F28](bug-f28-daemons-of-folders.md): clones of a folder lacked its daemons
- [F29](bug-f29-dev-shm-and-watchfile.md): `/dev/shm/x` was `/tmp/x`, and `fs.watchFile` fired for nothing
- [H12](bug-h12-locks-on-the-folder.md): clones shared locks on the function's files

## Found while fixing those

- [J1](bug-j1-second-yaml-document.md): a second YAML document in a manifest was ignored
- [J2](bug-j2-standby-test-failed-by-chance.md): the test of a release that overwrites a standby image failed by chance
- [J3](bug-j3-batch-loses-its-lock.md): a lock in a batch that was given to the pool reported success, and held nothing
- [J4](bug-j4-example-script-deletes-folder.md): the box office's script deleted a folder that it had not made
- [J5](bug-j5-soak-passed-without-recovering.md): a soak that hardly recovered exited with 0
- [J6](bug-j6-closed-conn-of-a-wrapped-driver.md): under a wrapper of the driver, a closed Conn kept its session
- [J7](bug-j7-a-node-that-only-buyers-reach.md): a node that only its buyers reach is fenced while it sells (now an assumption)
- [J8](bug-j8-seed-from-the-process-id.md): a generator seeded with the process id repeated in every life
- [J9](bug-j9-warning-changed-by-chance.md): the warning of ids made of the time changed by chance
- [J50](bug-j50-clones-have-nodes-groups.md): clones of a folder had their node's groups
- [J51](bug-j51-guard-brings-bytes-back.md): a guard region on shared memory brought old bytes back
- [J60](bug-j60-batcher-with-no-timer.md): a batcher with no timer lost its rest unseen (open in part)
- [J61](bug-j61-caches-that-answer-while-they-reload.md): more caches that answer while they reload gave the deploy's data (closed for replicas)
- [J62](bug-j62-daily-job-on-a-ticker.md): a daily job on a ticker ran again in every life (closed for replicas)
- [J70](bug-j70-ids-from-start-up.md): clones share an id from start-up that only buyers' requests use
- [J71](bug-j71-generators-with-no-agent.md): generators with no agent repeat in clones (closed)
- [J80](bug-j80-call-cut-by-the-checkpoint.md): a checkpoint could cut a call, if the server kept a dead connection
- [J100](bug-j100-recovery-stops-healthy-nodes.md): a recovery that lost nothing stopped healthy nodes
- [J101](bug-j101-lone-voter-wholly-old.md): a lone voter whose whole disk is old serves a withdrawn release
- [J102](bug-j102-receipt-forgotten.md): a node that was away for long did not notice that etcd was restored
- [J110](bug-j110-loop-that-reloads-and-sends.md): a loop that reloads and sends lost its queue
- [J111](bug-j111-loop-that-a-request-starts.md): an endless loop that a request starts holds each life
- [J112](bug-j112-computed-seeds.md): a generator with a computed constant for a seed differed in each life (closed for replicas)
- [J113](bug-j113-jobs-ran-as-each-life-ended.md): a daily job ran as each life ended
- [J120](bug-j120-bare-sleep-ends-early.md): a sleep that asked for no remainder ended early in a clone
- [J121](bug-j121-evicted-page-lost.md): an unmap that fails lost pages that the kernel had evicted
- [J122](bug-j122-port-of-an-abandoned-call.md): a call that got the port of an abandoned one never connected
- [J130](bug-j130-criu-counted-as-an-instance.md): CRIU could be counted as a second instance
- [J140](bug-j140-job-that-begins-with-a-read.md): every clone finished a job that began with a read
- [J141](bug-j141-connection-beside-a-pool.md): a bare connection beside a checking pool passed the deploy
- [J142](bug-j142-daily-job-of-a-server.md): a Go server's daily loop, or a sleep until midnight, ran again in every clone
- [J150](bug-j150-host-that-is-cut-off.md): places were given away while a host that was cut off still counted them
- [J151](bug-j151-older-snapshots.md): an older snapshot keeps some of its release's faults
- [J160](bug-j160-scale-out-dies-with-its-witness.md): an automatic scale-out has no result if all who knew of it die (now an assumption)
- [J161](bug-j161-slow-releases-refuse-buyers.md): a fleet that cannot copy a release in time refuses buyers (open for copies of over 20 s)
- [J170](bug-j170-half-an-answer-to-a-post.md): half of Jetty's answer to a POST looked whole
- [J180](bug-j180-demand-keeps-a-named-nodes-rights.md): demand kept the rights that a named node needed
- [J190](bug-j190-daemon-after-many-orphans.md): a daemon that started after many orphans was missing in clones
- [J191](bug-j191-sleep-until-a-time-cut-short.md): a sleep until a sale's opening ends as a life begins
- [J192](bug-j192-statements-of-later-loops.md): a reload's statements hid those of other loops
- [J193](bug-j193-body-that-ends-in-a-request.md): a body that ended in `GET /path` was run as a request
- [J194](bug-j194-server-that-states-no-lengths.md): a server that never states a length got 502 for a body with `HTTP/` in it
- [J200](bug-j200-half-an-answer-after-one-with-no-length.md): half an answer passed once another had had no length
- [J201](bug-j201-body-that-ends-in-a-bare-target.md): a body that ended in `GET` and a word with no slash was run as a request
- [J202](bug-j202-call-on-a-held-connection.md): the checkpoint cut a call on a connection that the server already held
- [J203](bug-j203-inode-numbers-as-floats.md): an image's inode numbers were equal as floats
- [J204](bug-j204-loops-that-share-a-helper.md): a batcher that shared a helper with a reload got no last round
- [J205](bug-j205-hang-ups-passed-concurrency-once.md): hang-ups could pass a server's concurrency once in each instance
- [J206](bug-j206-handshakes-of-a-large-fleet.md): a large fleet's handshakes pushed each other out
- [J207](bug-j207-lock-released-by-closing-the-pool.md): a start-up that released its lock by closing its pool was refused
- [J208](bug-j208-health-checks-took-the-processor.md): one address's health checks took a starved node's processor
- [J209](bug-j209-a-minimum-kept-demands-instances.md): under load, a minimum kept the rights that a named node needed
- [J210](bug-j210-collection-in-a-handler-hangs.md): runtime.GC in a handler never returned
- [J230](bug-j230-large-answers-behind-a-bots.md): one client slowed everybody's large answers on a link
- [J231](bug-j231-ready-for-one-function-only.md): `/readyz` passed on a node that could serve one function and not another
- [J250](bug-j250-refused-deploy-repeats-a-job.md): a deploy that was then refused did the parent's job three times
- [J260](bug-j260-child-of-a-dying-node.md): could a child that is forked as its node dies act on zeros?
- [J261](bug-j261-clone-spoils-siblings-image.md): a cloned server could spoil its siblings' image
- [J262](bug-j262-roots-view-of-the-kernel.md): a clone got root's view of `kallsyms` and `pagemap`
- [J263](bug-j263-descriptors-unchecked.md): nothing checked a clone's descriptors and mappings
- [J264](bug-j264-machines-user-of-the-same-number.md): a machine's user with an image's number reads its secrets
- [J265](bug-j265-fuzzer-shared-nothing.md): the memory fuzzer's clones shared no memory
- [J270](bug-j270-status-succeeds-beside-laggards.md): `status` succeeded beside a lagging node or a frozen voter
- [J271](bug-j271-move-sets-off-a-crash.md): a move of copies could set off a test's crash
- [J280](bug-j280-image-enters-a-starved-site-twice.md): much of an image entered a starved site twice
- [J281](bug-j281-clones-of-a-part-of-an-image.md): orphans kept starting clones of a part of an image
- [J282](bug-j282-checker-missed-code-on-other-memory.md): the checker missed one snapshot's code on another's memory
- [J283](bug-j283-fault-tests-lacked-standby.md): the fault tests ran without the shipped standby
- [J310](bug-j310-last-bytes-were-dropped.md): what a server sent just before a close was lost in a short cut
- [J311](bug-j311-clean-up-every-few-hours.md): a clean-up or a token's renewal every few hours was refused
- [J312](bug-j312-usual-and-rare-calls-at-the-checkpoint.md): a busy poll was refused, and a reload beside a long poll was cut
- [J320](bug-j320-harmless-goroutines-counted.md): a goroutine that kept a total counted as cut off
- [J321](bug-j321-batch-that-waits-for-an-age.md): a batch that waits for an age was lost
- [J330](bug-j330-voter-waits-for-downgraded-member.md): a lone voter waited for a member that had gone back to an older version
- [J340](bug-j340-unsure-of-shared-memory.md): the pager is unsure in a third of the fuzzer's clones that share their memory
- [J341](bug-j341-semaphore-fails-the-deploy.md): a named semaphore, or a large temporary file, failed the deploy
- [J342](bug-j342-name-that-is-not-utf8.md): a file whose name is not UTF-8 failed the deploy
- [J350](bug-j350-one-failed-request-in-each-life.md): a cache that answers while it reloads fails one request in each life
- [J370](bug-j370-copy-held-up-by-a-slow-parent.md): a crawling peer, or one gap in a source's supply, held a copy up
- [J371](bug-j371-standby-did-the-fault-tests-work.md): standby did the work that some fault tests were to show
- [J372](bug-j372-planner-that-cannot-catch-up.md): a planner that could not catch up held its site to the old release
- [J380](bug-j380-deploy-drops-claimed-work.md): a deploy dropped work that a loop had claimed
- [J381](bug-j381-loop-that-counts-its-ticks.md): a loop that counts its ticks called early as a life ended
- [J382](bug-j382-frequent-loop-that-reads-the-date.md): a frequent loop that reads the date was refused as a daily job
- [J390](bug-j390-reload-cut-at-the-checkpoint.md): a reload that the checkpoint cut left clones with the deploy's price
- [J391](bug-j391-daily-job-passes-for-a-period.md): a daily job passes for a clean-up every few hours
- [J400](bug-j400-twister-kept-for-replay.md): a twister that was kept to replay start-up's draws is renewed (closed)
- [J420](bug-j420-behind-a-catalog-that-is-gone.md): a planner stayed behind a catalog that nobody could give it
- [J430](bug-j430-transport-of-a-library.md): a library with a transport of its own could make no call
- [J431](bug-j431-trial-that-never-rests.md): a trial that never came to rest passed every check of schedules
- [J432](bug-j432-loop-that-exits-in-a-trial.md): a loop that exits on a failed call hid a daily job
- [J433](bug-j433-loop-of-timer-functions.md): a loop of timer functions held each life for its grace
- [J450](bug-j450-python-under-uwsgi.md): under uWSGI, every clone drew the same from Python's random
- [J451](bug-j451-clone-serves-while-reconnecting.md): a clone served while its client was reconnecting
- [J452](bug-j452-pool-without-a-listener.md): a pg pool with no listener for errors failed the deploy
- [J453](bug-j453-connection-inherited-by-a-child.md): a connection that a child had only inherited refused the deploy
- [J454](bug-j454-ping-under-tls.md): a timer that only pings under TLS is refused
- [J455](bug-j455-shedding-without-advice.md): a server that sheds load was refused with no advice, or not warned of
- [J456](bug-j456-pythons-default-pools.md): SQLAlchemy's default pool and Django's lasting connections failed the deploy
- [J470](bug-j470-pools-chores-under-tls.md): a pool's chores under TLS were refused as a job and as a reload
- [J471](bug-j471-lock-that-rails-never-takes.md): every Rails server under TLS was refused for a lock that it never takes
- [J472](bug-j472-rubys-redis-client.md): Ruby's Redis client was refused, though it replaces a dead connection
- [J473](bug-j473-no-advice-for-a-dead-connection.md): a sample that failed on a dead connection got no advice
- [J474](bug-j474-handshakes-taken-for-ids.md): handshakes of TLS were warned of as repeating ids
- [J475](bug-j475-puma-kills-its-workers.md): Puma killed all its workers in a clone of a snapshot older than a minute
- [J476](bug-j476-other-pools-chores.md): the chores of other pools under TLS are refused
- [J490](bug-j490-hung-disk-holds-a-deploy.md): one node's hung disk held up other nodes' deploys and repairs
- [J491](bug-j491-holder-waits-for-its-own-disk.md): a node waited for its own hung disk, though another held the image
- [J492](bug-j492-unread-log-stops-a-node.md): a node stopped planning, or died, when its log was not read
- [J493](bug-j493-rotation-stuck-on-one-node.md): a server kept a replaced secret while one node could not publish
- [J494](bug-j494-secret-file-not-replaced.md): clones answered with a former secret after `secret set` had succeeded
- [J540](bug-j540-named-nodes-take-a-minimums-instances.md): a request that named nodes took a function under its `min`
- [J550](bug-j550-drain-moves-copies-one-by-one.md): a drain moved stored copies one by one
- [J551](bug-j551-copies-use-up-a-stops-time.md): moving stored copies used up the time for a stop's last requests
- [J552](bug-j552-race-as-a-voter-closes.md): a data race as a voter closed
- [J553](bug-j553-removal-asks-for-each-revision.md): a removal asked a holder once for each revision
- [J570](bug-j570-busy-workers-were-refused.md): busy workers that pause together were refused
- [J580](bug-j580-a-module-that-older-nodes-cannot-run.md): a deploy succeeded though older nodes could not run its module
- [J600](bug-j600-limits-of-a-transport.md): a transport's TLS limits and times to connect were passed over
- [J601](bug-j601-cron-with-frequent-jobs.md): a cron library with only frequent jobs was refused
- [J602](bug-j602-forgotten-context.md): a context that was never cancelled counted as cut off
- [J603](bug-j603-timer-that-only-forgets.md): a request's timer that only forgets an entry counts as cut off
- [J604](bug-j604-two-false-warnings.md): false warnings for a push to Prometheus, and for ksuid
- [J610](bug-j610-copy-collected-while-it-is-sent.md): a deploy's own copy was collected while it was being sent
- [J620](bug-j620-rubys-redis-excused-too-much.md): Ruby's Redis client excused connections that fail in a clone
- [J621](bug-j621-rails-on-mysql.md): every Rails server on MySQL was refused for a lock that it never takes
- [J622](bug-j622-reload-in-a-pool-of-objects.md): a reload by a program's own pool of objects passed the deploy
- [J623](bug-j623-mojolicious-replaces-its-workers.md): Mojolicious replaced its workers in a clone of an old snapshot
- [J630](bug-j630-session-lost-with-its-connection.md): a replaced connection loses what start-up left in its session
- [J631](bug-j631-child-that-shares-a-connection.md): a child that shares its parent's connection fails in clones
- [J632](bug-j632-scheduler-that-only-logs.md): a scheduler whose jobs only log is refused
- [J633](bug-j633-statement-name-taken-for-an-owner.md): the name of asyncpg's prepared statement was taken for an owner's id
- [J650](bug-j650-released-lock-is-refused.md): a released lock that stays in a global is refused
- [J660](bug-j660-daily-job-that-exits.md): a daily job that exits on an error fails every start (closed for replicas)
- [J670](bug-j670-fenced-after-its-cut-healed.md): a node was powered off after its cut had healed
- [J671](bug-j671-call-lost-on-a-spare-connection.md): a command's call was lost on a spare connection
- [J680](bug-j680-redis-py-excused-other-hosts.md): redis-py excused connections to other hosts
- [J700](bug-j700-every-node-named-beside-a-full-minimum.md): a request that named every node failed where `min` was the quota
- [J701](bug-j701-answer-hidden-by-etcd.md): an error from etcd hid that a silent node had answered
- [J710](bug-j710-reload-that-reports-first.md): a daily reload that reports before it stores keeps old data
- [J730](bug-j730-bare-http-connection.md): a bare HTTP connection from start-up fails in clones
- [J740](bug-j740-permit-freed-with-its-instance.md): an instance that ended freed places that its host still counted
- [J741](bug-j741-last-bytes-cut-after-an-exit.md): what a server wrote before it exited was cut off, with a clean end
- [J742](bug-j742-keep-alive-answered-by-the-node.md): the node answered a server's keep-alive for a dead host
- [J743](bug-j743-restart-forgets-held-connections.md): a restart or a reset frees a place that the host still counts (now an assumption)
- [J750](bug-j750-settings-for-connections-dropped.md): a call was sent again, and an old host was kept, against its transport's settings
- [J751](bug-j751-lifetime-of-a-session.md): orders went to the old database, since lifetimes of connections were ignored
- [J752](bug-j752-http2-with-forbidden-suites.md): a transport with its own cipher suites failed against an HTTP/2 host
- [J753](bug-j753-process-id-in-a-trial.md): a false warning for a loop whose URL has the process id
- [J760](bug-j760-mysql-on-another-port.md): MySQL was known only by port 3306
- [J761](bug-j761-loop-that-stands-still.md): asyncio's clients failed in clones if their loop stood still between requests
- [J762](bug-j762-hosts-that-share-a-port.md): a client vouched for other hosts with the same port
- [J770](bug-j770-steady-reader-reset.md): a buyer who read a large answer steadily was reset after 30 s
- [J771](bug-j771-interrupted-command.md): an interrupted command hid that it may have taken effect
- [J772](bug-j772-invoke-sent-another-request.md): `invoke` sent another request than it was given
- [J773](bug-j773-undo-of-a-servers-refresh.md): the advice for undoing a server's refresh brought back older code
- [J774](bug-j774-former-secret-in-a-canary.md): `secret set` did not name a canary that had the former value
- [J775](bug-j775-unreadable-copy-counted.md): `status` counted a copy that its node could not open
- [J776](bug-j776-tie-made-the-canary-main.md): `deploy --traffic 50` made the canary the main revision
- [J777](bug-j777-copy-on-a-failed-disk.md): a copy on a failed disk counted as stored
- [J780](bug-j780-node-cut-from-its-own-site.md): a node that was cut from its own site was hidden from all others
- [J781](bug-j781-only-two-entrances.md): a gateway dialled only two nodes of another site
- [J782](bug-j782-holder-without-etcd.md): a lost copy was not made again while the other holder lacked etcd
- [J783](bug-j783-manifest-too-large-to-keep.md): a function with a large sample could be published only twice
- [J784](bug-j784-backup-with-a-late-second-pass.md): a backup by the recipe could lack the main revision
- [J785](bug-j785-hang-up-before-the-first-reload.md): a request that was hung up on paid the deploy's price
- [J786](bug-j786-only-three-nearest-sites.md): a gateway knows only the three nearest sites that serve
- [J800](bug-j800-relay-that-is-cut-from-the-lead.md): a gateway sold nothing if its one link led to a member that was cut from the lead
- [J801](bug-j801-minimum-waits-for-a-slow-named-node.md): a minimum waited for as long as a named node's image took
- [J802](bug-j802-first-server-starts-on-one-node.md): a minimum that fills the quota can start on too few nodes
- [J803](bug-j803-patch-outlived-its-function.md): an old revision's patch outlived `delete`
- [J804](bug-j804-voters-with-new-addresses.md): moving the voters left other nodes without etcd, and nothing said so
- [J820](bug-j820-bound-on-connections-with-http2.md): MaxConnsPerHost does not hold where the host may choose HTTP/2
- [J821](bug-j821-queued-calls-not-counted.md): calls that wait for MaxConnsPerHost were not counted when they were cut off
- [J830](bug-j830-loopback-under-both-names.md): a server that might call loopback under both its names failed its deploy
- [J840](bug-j840-fenced-though-other-sites-reach-it.md): a node was powered off though other sites still reached it
- [J860](bug-j860-open-that-hangs.md): a node whose disk hung on `open` kept its copies listed, and did not stop
- [J862](bug-j862-postgres-with-direct-tls.md): PostgreSQL with direct TLS was not known for PostgreSQL
- [J861](bug-j861-transport-for-each-large-post.md): a transport for each large POST uses up the node's ports
- [Ignored files](bug-env-and-git-shipped.md): a deploy copied `.env` and `.git` to every node
- [Specifications](bug-mismatches-with-specifications.md): mismatches with those of HTTP, PROXY and OCI
- [J941](bug-j941-release-that-fills-etcd.md): a release that filled etcd failed, and was published
- [J943](bug-j943-list-without-etcd.md): `list` and `describe` did not say that etcd was away
- [J915](bug-j915-daily-write-beside-a-frequent-one.md): a frequent write to a database hid a daily one
- [J916](bug-j916-length-hid-a-statement.md): a query's length could hide what it does
- [J944](bug-j944-rollback-after-an-upgrade.md): after an upgrade from 0.1, `rollback` kept the bad code
- [J945](bug-j945-host-under-the-domain.md): a function's `hosts` took another's name under `--domain`
- [J947](bug-j947-status-with-no-minimum.md): `status` succeeded though a function with no `min` could not start
- [J949](bug-j949-clone-without-its-secret.md): after a change of token, servers ran without their secrets
- [J952](bug-j952-former-value-until-the-takeover.md): `secret list` stopped naming a former value that was still in use
- [J953](bug-j953-pasted-secret-cut-short.md): a secret of several lines was cut short at the prompt
- [J934](bug-j934-limit-left-on-a-poolers-session.md): the limit on idle transactions stayed on a pooler's sessions
- [J954](bug-j954-frozen-node-behind-a-pooler.md): behind a pooler, a frozen node's transaction keeps its locks
- [J931](bug-j931-shared-kafka-producer-id.md): clones shared a Kafka producer's id, and confirmed records were lost
- [J932](bug-j932-shared-mongodb-session.md): clones shared a MongoDB session, and confirmed writes were lost
- [J935](bug-j935-sender-id-of-an-unknown-client.md): clones share the producer id or session of an unknown client (closed)
- [J936](bug-j936-edits-broke-old-libraries.md): the renewal of ids broke old uuid and hyperid, and refused NestJS
- [J937](bug-j937-senders-that-passed-the-deploy.md): a compiled or a bundled sender passed the deploy, and confirmed writes were lost
- [J938](bug-j938-rubys-objectid-repeats.md): clones of a Ruby server made the same ObjectIds
- [J939](bug-j939-harmless-kafka-clients-are-refused.md): some harmless clients of Kafka and NATS are refused (closed)
- [J900](bug-j900-workers-with-random-ids.md): busy workers with random ids are refused by chance
- [J970](bug-j970-id-reused-for-other-nodes.md): `scale --id` reported an earlier request's result for other nodes
- [J930](bug-j930-nanoid-6-repeats-ids.md): clones repeated the ids of nanoid 6
- [J933](bug-j933-nats-reply-to-another-buyer.md): a clone passed on another buyer's reply from NATS
- [J955](bug-j955-uuid-v1-and-others-repeat.md): clones repeated the ids of uuid's `v1`, hyperid, uid and hexoid
- [J956](bug-j956-ids-drawn-ahead-in-a-bundle.md): clones repeat what an unknown or bundled library drew ahead (closed)
- [J971](bug-j971-catalog-too-large-to-read.md): deploys could make the catalog too large for any node to start
- [J940](bug-j940-rot-in-one-voter-spreads.md): rot in one running voter's database was served, and spread to the others
- [J950](bug-j950-snapshots-leave-etcd-no-room.md): replaced snapshots filled the voters' disks, and etcd could never start again
- [J951](bug-j951-where-the-recovery-flag-goes.md): with two disks lost, nothing said that `--recover-catalog` goes on an empty voter
- [J960](bug-j960-rot-that-a-scrub-misses.md): a voter misses rot in a record that it has only just written
- [J942](bug-j942-earlier-scale-undid-a-later-one.md): an earlier `scale` undid a later one when a cut healed
- [J946](bug-j946-old-node-became-lead.md): an old node that came back became lead, and planned nothing for a function
- [J948](bug-j948-commands-stuck-to-a-node-without-etcd.md): commands stuck to a node that alone lacked etcd
- [J965](bug-j965-scale-with-no-agreed-time.md): without an agreed time, an earlier `scale` can undo a later one
- [J972](bug-j972-rebooted-node-removed.md): `node remove` took a node that had just come back for dead
- [J973](bug-j973-hold-from-a-long-outage.md): a hold from a long outage of etcd was never recorded
- [J976](bug-j976-scale-out-outlived-its-function.md): a deleted function's scale-out came back at its next deploy
- [J974](bug-j974-rights-in-a-split-site-unused.md): a right that a lead reclaimed in a split site stayed unused
- [J975](bug-j975-site-of-mostly-old-nodes.md): a site of mostly old nodes runs no function that they cannot read
- [J977](bug-j977-old-node-leads-itself.md): an old node that comes back can stay a second lead
- [J978](bug-j978-hold-whose-node-restarts.md): a hold from an outage of etcd is not recorded if its node restarts
- [J979](bug-j979-memory-protection-keys.md): a Node.js clone aborted at its first `fetch` on processors with protection keys
- [Record size](bug-record-outgrew-etcd.md): a function's record outgrew etcd's limit at its eighth publish
- [Bun and Deno](bug-bun-and-deno-taken-for-node.md): Bun repeated its ids, and Deno died in the agent for Node.js
- [CPU time](bug-cpu-time-ran-backwards.md): a clone's CPU time ran backwards (closed for the C library's calls)
- [pidfd](bug-pidfd-of-a-child.md): a Go server with a child process could not be checkpointed
- [Reserved addresses](bug-reserved-addresses-not-restored.md): a server that reserved more addresses than the machine has memory could not be restored
- [Rolling restart](bug-rolling-restart-refused-orders.md): a rolling restart refused orders beside free room
- [Offers](bug-offers-hid-a-healthy-holder.md): sources that only made offers hid a healthy holder
- [Embedded files](bug-embedded-dotenv.md): a Go function embedded and served an ignored `.env`
- [Slow links](bug-copies-overflow-a-slow-link.md): copies overflowed a slow link's queue
- [A test of orphans](bug-test-of-orphans-wants-instant-news.md): it wanted the news of a death to take no time
- [Shares](bug-another-sites-lanes-in-a-share.md): another site's free lanes let one address take a node
- [HAProxy](bug-haproxy-ends-cut-streams-cleanly.md): behind it, an aborted stream ended cleanly
- [A simulated dead site](bug-sim-dead-site-buyers.md): its buyers fell on a few nodes
- [Standby beyond memory](standby-beyond-memory.md): a node with little memory was sent images without end
- [A late repair](bug-repair-a-tick-late.md): a lost copy was noticed a tick late
- [A torn reading of memory](bug-shares-of-memory-torn-by-an-exit.md): a child that ended meanwhile counted twice
- [A missed SIGTERM](bug-sigterm-lost-in-a-finalizer.md): it reached Python inside a finalizer
- [A refused agent](bug-slow-node-hid-a-refused-agent.md): a slow node failed such a server's deploy
- [Ties and stalls](bug-tests-that-a-tie-or-a-stall-failed.md): tests that failed by chance
- [The overdraft](bug-waiting-requests-took-the-overdraft.md): stalled clients took what was kept for buyers
- [Copies of 0.1](copies-of-0.1-did-not-count.md): they stopped counting once they were encrypted
- [A release at a full quota](release-at-a-full-quota.md): it ended every replica at once
- [A drain without root](bug-k23-drain-without-root.md): the kernel may refuse the filter that stops new connections

## Found in 0.3

Models found these at a219218a, each testing one part from outside.

### The catalog

- [U1](bug-u1-lone-start-outranks-three.md): a voter that ran alone overwrote the true disks
- [U2](bug-u2-old-disk-after-restore.md): after a restore, one old disk undid every command since
- [U3](bug-u3-three-voters-after-a-lone-start.md): going to three voters lost the catalog if a new one had run alone
- [U8](bug-u8-recovery-deleted-what-was-readable.md): a forced recovery deleted what was readable
- [U11](bug-u11-volumes-erased-one-by-one.md): true disks were erased as they were brought back
- [K6](bug-k6-scale-only-in-memory.md): a scale that was confirmed without etcd was forgotten
- [U4](bug-u4-old-join-token-joins.md): a node with a former join token joined an external etcd
- [U6](bug-u6-full-voter-stops-all.md): one voter with a full disk kept the cluster from starting
- [K5](bug-k5-backup-lacks-a-snapshot.md): a backup by the recipe lacked a snapshot that its catalog names
- [K13](bug-k13-advice-to-recover.md): a node advised a forced recovery on the way to three voters
- [K14](bug-k14-record-vanishes-unseen.md): a record could vanish from the catalog unseen
- [K73](bug-k73-lone-voter-waits-for-half.md): a lone voter on an old disk went on although a member knew better
- [U7](bug-u7-status-misses-a-sealed-secret.md): `status` called a server ready although it could not read a secret
- [U12](bug-u12-deploy-misses-a-new-node.md): a deploy just after a node had joined was told that the cluster has one
- [K15](bug-k15-earlier-scale-wins.md): an earlier `scale` wins over a later, smaller one
- [U9](bug-u9-one-servers-word.md): one stray voter ended every running node
- [U10](bug-u10-empty-lone-voter-ends-the-nodes.md): an empty lone voter ended the running nodes
- [K26](bug-k26-no-deploy-after-a-loss-of-power.md): no deploy succeeded after all nodes had lost power
- [K27](bug-k27-deploy-waits-for-a-hung-disk.md): a deploy waited for a hung disk
- [K37](bug-k37-slow-way-back-to-the-catalog.md): a node could not read the catalog for about 20 s
- [U5](bug-u5-permits-after-going-back.md): a node that went back to 0.2 never returned its connection permits

### Orders and stopping

- [T1](bug-t1-descriptions-outlive-the-schema.md): a running instance cut writes down to a column's former type
- [T2](bug-t2-flush-refused-after-timeout.md): after a timeout, a flush hook's calls were refused
- [T5](bug-t5-flush-did-not-wait-for-callee.md): a flush hook's call did not wait for its callee's start
- [T6](bug-t6-answered-requests-timeout.md): an answered request's timeout refused its callee's calls
- [T7](bug-t7-flushed-handler-no-grace.md): a handler that had flushed its answer got no grace
- [T11](bug-t11-ping-keeps-the-snapshots-types.md): a clone that pinged first kept the column types of its snapshot
- [T12](bug-t12-cancelled-call-looked-whole.md): a cancelled call came back as a whole 200
- [Z3](bug-z3-children-under-a-start-script.md): under a start script, a server's child processes got no grace
- [K1](bug-k1-hung-handler-lost-buffers.md): one handler that hung lost its instance's confirmed orders (open in part)
- [X7](bug-x7-exec-mode-of-the-address.md): `default_query_exec_mode` in an address was dropped
- [T8](bug-t8-callee-with-long-grace.md): a callee with a long grace ended before its callers
- [T14](bug-t14-delete-failed-waiting-statements.md): a delete failed the statements that waited for a connection
- [T15](bug-t15-all-nodes-stop-together.md): nodes that stopped together ended callees beside their callers
- [K71](bug-k71-finalizer-swallows-sigterm.md): a finalizer still swallowed a Python server's SIGTERM
- [T10](bug-t10-statements-that-pass-the-guard.md): statements that leave a lock or a temporary table were undone in silence
- [X8](bug-x8-causes-of-a-failed-connection.md): three failures to connect were reported as something else
- [T4](bug-t4-second-connections-deadlock.md): requests that each needed a second connection took all four, and waited for each other
- [T9](bug-t9-frozen-reader-keeps-locks.md): a node that froze while the database sent it a large result kept its transaction's locks
- [T13](bug-t13-begun-call-not-hung-up.md): a call whose answer had begun was not hung up on
- [K36](bug-k36-limit-came-after-the-locks.md): a frozen node's transaction kept its locks if its limit had yet to be sent, or had been reset
- [R13](bug-r13-killed-without-sigterm.md): a stream or a long request cost a stopping node's instance its grace
- [R14](bug-r14-cut-stream-not-reported.md): a stream that a drain cut left no event
- [V7](bug-v7-last-words-without-a-newline.md): an instance's last words were lost if no newline followed
- [X2](bug-x2-real-time-stop-signal.md): an image's `StopSignal` of `SIGRTMIN+3` became SIGTERM

### A request's way

- [R9](bug-r9-an-early-answer-cut-the-upload.md): an early answer cut the upload
- [R19](bug-r19-a-second-try-lost-the-body.md): an upload that was tried again lost what the first try had read
- [R1](bug-r1-a-reset-request-ran-again.md): a request that an h2c server reset ran thousands of times
- [R5](bug-r5-a-queued-upload-outlived-its-client.md): a queued upload ran after its client had hung up
- [R20](bug-r20-a-stream-from-a-frozen-node.md): a forwarded stream hung when its node froze
- [Y7](bug-y7-grpc-calls-lost-at-a-goaway.md): gRPC calls failed when a server retired a connection
- [K22](bug-k22-a-kept-connection-cost-the-next-buyer.md): one buyer's handler cost the next a 502 or a wait
- [R10](bug-r10-trailers-dropped-with-h2c.md): trailers were dropped to and from an h2c server
- [R24](bug-r24-a-websockets-last-bytes.md): a WebSocket lost its last bytes when the server ended first
- [R16](bug-r16-a-direct-request-got-a-part.md): a direct request got a part of an h2c server's answer
- [R22](bug-r22-a-304-with-a-length.md): an h2c server's 304 with a length became a 502
- [R23](bug-r23-a-direct-request-lost-its-events.md): a direct request got an event stream without its events
- [K4](bug-k4-half-an-answer-of-a-killed-worker.md): half an answer of a killed worker passed as whole
- [K12](bug-k12-haproxy-hid-an-abort.md): HAProxy in `mode http` hid an abort from an HTTP/2 client
- [K47](bug-k47-a-request-hidden-in-a-body.md): a server that reads no body and ignores `Connection: close` runs a request hidden in the body
- [X3](bug-x3-haproxy-passed-a-clients-claims.md): the manual's HAProxy line let a client choose its scheme and host
- [R7](bug-r7-an-unread-upload-held-up-others.md): an unread upload held up other clients' requests
- [R15](bug-r15-a-cut-stream-lost-its-lane.md): a Go function lost a lane with each stream that was cut
- [R21](bug-r21-an-upload-stopped-at-a-failures-head.md): an upload to an h2c server stopped at a status of 300 or more
- [R2](bug-r2-a-steady-download-was-idle.md): a steady download was aborted as idle
- [R3](bug-r3-a-steady-upload-timed-out.md): an upload that the server read steadily got 504
- [R4](bug-r4-a-whole-answer-had-no-limit.md): `max_body_kb` did not bound a whole answer
- [R6](bug-r6-a-slow-download-failed-others.md): a slow download failed other clients' requests
- [R8](bug-r8-a-long-header-ended-a-connection.md): a long header in HTTP/2 ended its connection's other requests
- [R11](bug-r11-a-long-trailer-closed-a-link.md): a trailer of over 1,024 fields closed a link
- [R12](bug-r12-a-quiet-gateways-old-certificate.md): a quiet gateway served its old certificate once more
- [K17](bug-k17-a-silent-link-looks-like-a-lost-node.md): requests get `node_lost` between healthy nodes while copies fill a link
- [K19](bug-k19-node-lost-comes-late.md): on busy cores, `node_lost` comes after its bound
- [K23](bug-k23-drain-without-root.md): a drain without root reset new connections
- [K30](bug-k30-an-unused-connection-closed-silently.md): a request got an EOF from a healthy gateway
- [K32](bug-k32-a-flood-from-many-addresses.md): a flood costs buyers some of their requests
- [K33](bug-k33-buyers-refused-during-a-search.md): buyers got 429 while stalled clients were about to be shed
- [K38](bug-k38-a-server-used-up-the-ports.md): a server used up a node's ports to a host

### Releases and renewals

- [M1](bug-m1-rotation-during-an-outage.md): a rotation during an outage replaced clones that had their data
- [M2](bug-m2-older-revision-gets-a-replaced-password.md): `traffic` and `rollback` started replicas with a replaced password
- [M8](bug-m8-silent-node-clones-the-old-revision.md): a node that had been silent cloned the old revision after a full takeover
- [M10](bug-m10-failed-statement-at-start-up.md): a renewal was published though its statement had failed
- [M14](bug-m14-failed-lookup-at-start-up.md): a renewal was published though a name had not resolved
- [K2](bug-k2-renewal-after-a-failed-load.md): a renewal published a server whose first load had failed
- [M13](bug-m13-rollback-waited-for-hung-starts.md): `rollback` waited for hung starts
- [M9](bug-m9-deploy-overlaps-a-rotation.md): a deploy that overlapped a rotation brought the replaced password back
- [M12](bug-m12-deploy-waits-for-a-drained-node.md): a deploy waited 30 s for a drained node
- [M17](bug-m17-secret-list-after-a-renewal.md): `secret list` showed no former value while clones still had it
- [Q1](bug-q1-ended-call-hides-its-effect.md): a deploy was published, and then failed with only its token's error
- [Z5](bug-z5-build-sees-whole-seconds.md): `build: make` shipped the old output
- [K3](bug-k3-old-revision-serves-its-deploys-prices.md): a new clone of a revision of 0.2 served its deploy's prices
- [M5](bug-m5-old-revisions-metrics.md): clients could read the old revision's metrics during a release
- [K49](bug-k49-rollback-clones-a-replaced-secret.md): a rollback started clones with a replaced secret
- [M3](bug-m3-delete-leaves-a-renewed-snapshot.md): `delete` left the snapshot from before a renewal
- [M4](bug-m4-split-bounds-bodies-at-the-default.md): a split bounded all bodies at 1 MiB
- [M6](bug-m6-one-revision-too-few.md): the cluster kept one revision fewer than the manual said
- [M7](bug-m7-hung-renewals-block-others.md): two renewals that hung kept a node's other functions from being renewed
- [M11](bug-m11-release-lowers-the-timeout.md): a release that lowered `timeout` failed requests of the old revision
- [M15](bug-m15-slow-hook-at-a-release.md): a release of a server with a slow hook stopped most of its clones
- [M16](bug-m16-renewal-outlives-a-delete.md): a renewal went on running a deleted function
- [Q3](bug-q3-rollback-overtakes-a-rotation.md): a rollback soon after a rotation started replicas with the former secret
- [R18](bug-r18-sample-with-a-space.md): a sample whose path had a space was never sent
- [Z9](bug-z9-streams-hold-up-a-release.md): with open streams, a release replaced nothing until its limit
- [K18](bug-k18-rollback-stops-all-clones-at-once.md): a rollback at a full quota stopped every clone of a server at once
- [K24](bug-k24-renewal-stops-clones-on-a-slow-link.md): a renewal stopped clones before their successor had come (open for releases)
- [K25](bug-k25-renewal-that-others-cannot-clone.md): a renewal could publish a snapshot that other nodes cannot clone
- [K28](bug-k28-release-with-nothing-to-spare.md): a release refuses requests where quota, room or memory is full

### Room and rights

- [N1](bug-n1-a-drained-node-stopped-rights.md): a drained node stopped rights from moving
- [N2](bug-n2-a-hung-start-stood-for-the-min.md): one hung start stood for the whole `min`
- [N12](bug-n12-the-reserve-kept-the-checkouts-room.md): the callees' idle reserve kept the checkout's room
- [N15](bug-n15-a-hold-starved-its-callee.md): a hold starved its own callee
- [N7](bug-n7-scale-counted-other-nodes.md): `scale --nodes` succeeded on other nodes' instances
- [V11](bug-v11-status-succeeded-with-no-instance.md): `status` succeeded while a function refused every buyer
- [N3](bug-n3-retired-instances-kept-a-higher-prioritys-room.md): retired instances kept a higher priority's room
- [N4](bug-n4-an-equal-cut-streams-at-once.md): an equal's claim cut streams at once
- [N5](bug-n5-a-window-opened-short.md): a window opened short
- [N6](bug-n6-a-repeated-scale-undid-a-later-one.md): a repeated `scale --id` undid a later one
- [N8](bug-n8-a-named-node-was-not-cleared.md): a named node was not cleared of a lower priority
- [N9](bug-n9-instances-full-of-streams-were-never-retired.md): instances that streams filled were never retired
- [N10](bug-n10-streams-made-no-demand-for-fencing.md): streams made no demand for fencing
- [N11](bug-n11-every-site-skipped-full-sites.md): `every_site` skipped full sites
- [N13](bug-n13-rights-stayed-set-aside.md): rights stayed set aside after the quota was raised again
- [N14](bug-n14-drains-together-stopped-everything.md): drains that were given together stopped everything
- [N16](bug-n16-a-hold-on-a-dead-node-refused-buyers.md): a hold that named a dead node left buyers with no instance
- [N17](bug-n17-calls-of-other-revisions.md): planners knew only the main revision's calls
- [Q4](bug-q4-a-trace-cut-sound-streams.md): a trace cut a sound clone's streams
- [R17](bug-r17-streams-failed-delete-and-set.md): open streams made `delete` and `set` fail
- [K21](bug-k21-a-shop-did-not-recover-from-a-lost-site.md): a shop did not recover from a lost site
- [K29](bug-k29-one-place-and-a-hang.md): a function with one place refuses all buyers while a scrape or a handler hangs in it
- [K31](bug-k31-slow-requests-were-noticed-too-late.md): a burst of slow requests is refused while quota is free
- [K34](bug-k34-a-higher-priority-kept-its-chance-peaks.md): in a full cluster, a higher priority kept over half of the room for a load that needs a quarter
- [K35](bug-k35-starved-cores-miss-deadlines.md): with over ten runnable threads for each core, a scale-out misses its deadline
- [K74](bug-k74-fenced-though-members-cut-from-the-lead-reach-it.md): fencing powered off a selling node that only members cut from the lead reached
- [K75](bug-k75-a-restart-frees-places-that-the-host-counts.md): after a node's restart, a host has more connections than `connection_limits`

### Programs and their clones

- [S1](bug-s1-one-address-for-all-instances.md): replicas made the same ids from their address
- [S2](bug-s2-rack-in-replicas.md): Rack took every client of a replica for 169.254.7.1
- [S4](bug-s4-other-ways-to-draw.md): some draws from NumPy and Ruby's `Random` were the same in every clone
- [T3](bug-t3-bytes-left-over-from-read.md): clones read the same first bytes from `math/rand.Read`
- [S8](bug-s8-sweep-across-pid-namespaces.md): a node in another pid namespace removed a running node's new cgroup
- [S9](bug-s9-four-more-generators.md): four more standard generators gave the same numbers in every clone
- [Y1](bug-y1-repeating-timerfd-stops.md): a repeating timerfd with a tick waiting never ticked in a clone
- [Y2](bug-y2-cancelled-timerfd-fires.md): a cancelled timerfd fired in a clone
- [Y5](bug-y5-events-and-datagrams-that-waited.md): a clone lost the inotify events and UDP datagrams that waited at the checkpoint
- [S6](bug-s6-workers-limits-had-no-effect.md): a Node.js worker's `resourceLimits` had no effect
- [O1](bug-o1-refreshes-grow-a-snapshot.md): each refresh made a Go snapshot 100 KB larger
- [O2](bug-o2-clone-with-200-processes.md): a cloned server was killed once it had 200 forked processes
- [O4](bug-o4-reload-outruns-the-first-cycle.md): a Go clone that reloaded its table ran out of memory
- [K20](bug-k20-fork-beside-mremap.md): a cloned server is killed when it forks while other threads call `mremap`
- [S3](bug-s3-lookup-for-ipv4-alone.md): a lookup for IPv4 alone failed
- [S5](bug-s5-silent-first-address.md): a host with two addresses could not be reached while the first was silent
- [S7](bug-s7-files-in-tmp.md): `/tmp` took only 65,536 files
- [S10](bug-s10-descriptors-for-streams.md): a server had 4,096 descriptors for 3,000 streams
- [Y3](bug-y3-timerfd-fires-early.md): a timerfd for a point in time fired early in a clone
- [Y4](bug-y4-overdue-timers-lost-their-schedule.md): a repeating timer that was overdue in a clone lost its schedule
- [Y6](bug-y6-timer-of-an-ended-thread.md): a POSIX timer of a thread that had ended failed the deploy
- [O3](bug-o3-deleted-images-stay-in-the-heap.md): a node kept the chunk tables of every deleted function
- [X4](bug-x4-insecure-registry-with-a-name.md): `insecure_registries` did nothing for a host name
- [X5](bug-x5-registry-at-private-addresses.md): a registry could not name its token service or store by a private address
- [X6](bug-x6-first-variant-of-an-index.md): the first image of an index was taken, whatever its variant
- [K7](bug-k7-clones-share-a-senders-id.md): clones share the id of a Kafka, MongoDB or NATS client that the deploy does not know
- [K8](bug-k8-bytes-that-start-up-drew-ahead.md): clones give out the same codes from random bytes that start-up drew ahead
- [K9](bug-k9-one-owner-for-all-clones.md): two clones hold one lock at once, if start-up made its owner's id
- [K10](bug-k10-job-that-goes-by-the-date.md): every new clone runs a job that goes by the date again
- [K11](bug-k11-old-data-after-a-failed-reload.md): a new clone serves the data of its deploy after its overdue reload has failed

### The operator's tools

- [V1](bug-v1-mark-lost-after-answer.md): a rehearsed order's call lost its mark after the answer
- [V2](bug-v2-copied-mark-stripped.md): a copied rehearsal mark was stripped
- [Z2](bug-z2-buyers-marked-as-samples.md): buyers' calls were marked as samples
- [Z4](bug-z4-sample-mark-lost-after-answer.md): a sample's later call arrived as a real one
- [Q2](bug-q2-failed-scale-audited-as-done.md): a `scale` that failed was audited as `done`
- [X1](bug-x1-sum-that-the-page-lacked.md): a summary or histogram with no `_sum` gained one
- [K40](bug-k40-rehearsal-blames-the-quota.md): a rehearsal blamed the quota for a slow host, and advised too little for a callee
- [DB1](bug-db1-panel-explains-the-wrong-decision.md): the dashboard explained the wrong decision
- [DB2](bug-db2-dead-page-looks-live.md): the page of a dead node looked live
- [DB3](bug-db3-split-counted-as-one-revision.md): the dashboard counted a split as one revision
- [DB4](bug-db4-latency-drawn-above-the-deadline.md): latencies were drawn above the deadline though none was late
- [DB5](bug-db5-losses-after-a-delete-or-restart.md): the dashboard's losses were wrong after a delete or a restart
- [V3](bug-v3-former-token-leaves-no-entry.md): a revoked token's attempts left no entry once its name was used again
- [V4](bug-v4-token-spreads-a-priority.md): a limited token spread a priority that an admin had set
- [V5](bug-v5-secret-logged-as-numbers.md): a secret was logged when its bytes were printed as numbers
- [V6](bug-v6-direct-requests-error-quotes-a-secret.md): a direct request's error quoted a secret
- [V9](bug-v9-refusal-names-another-function.md): a deploy's refusal named another function to a limited token
- [V12](bug-v12-login-keeps-a-readable-file.md): `login` put the token in a file that all could read
- [K41](bug-k41-direct-request-outlives-its-token.md): a revoked token's direct request stayed open
- [K42](bug-k42-function-reads-the-metrics-port.md): a limited token read all functions' metrics through a function of its own
- [K43](bug-k43-revoked-token-works-again.md): a revoked token still worked, or works again
- [K44](bug-k44-other-names-of-dotenv-files.md): `prod.env` and `.envrc` were shipped with no stop
- [K45](bug-k45-namesake-reads-a-clones-memory.md): an account with the number of an image's User read its clones' memory
- [K46](bug-k46-change-with-no-audit-entry.md): a scale, stop or drain could take effect with no audit entry
- [K48](bug-k48-rehearsal-outlived-token.md): a rehearsal went on after its token was revoked
- [V10](bug-v10-dashboard-use-leaves-no-entry.md): a revoked token's use at the dashboard left no entry
- [Z6](bug-z6-tutorial-rehearses-a-deleted-function.md): the tutorial's `rehearse` came after its `delete`
- [DB6](bug-db6-unreadable-reason-and-healthy-node-down.md): a reason that could not be read, and a healthy node shown as down
- [DB7 to DB14](bug-db7-to-db14-the-dashboard-in-use.md): a tree with no edges, losses with no cause, and keys that did nothing

### Tests that were eased

- [K50](bug-k50-a-canary-that-never-returns-passed.md): the release test passed a canary that never came back
- [K52](bug-k52-renewal-test-allowed-slow-renewals.md): the renewal test allowed a renewal twice the time
- [K53](bug-k53-a-slow-lazy-parent-was-called-frozen.md): a healthy parent was called frozen after half a second
- [K55](bug-k55-deploy-tests-lost-their-cases.md): the test of a deploy's findings lost the cases that a deploy no longer finds
- [K57](bug-k57-node-lost-just-after-a-kill.md): the orphans' test allows `node_lost` just after the kill
- [K58](bug-k58-half-a-second-to-report-cut-off-work.md): a worker with no core for half a second could not say what was cut off
- [K59](bug-k59-new-token-refused-and-revoke-cut-off.md): a node refused a confirmed token, and a token's own revocation was cut off
- [K60](bug-k60-fewer-packages-at-once.md): the suite runs fewer packages at once
- [K61](bug-k61-dashboard-tests-repeated-themselves.md): the dashboard's tests repeated a click and a refused request
- [K62](bug-k62-no-test-of-a-cut-answer-in-http-10.md): no test cut an answer in HTTP/1.0 behind HAProxy
- [K63](bug-k63-five-small-easings.md): five small easings
- [K64](bug-k64-four-faults-that-no-test-showed.md): no test showed four faults any more

### Tests that failed by chance

- [K65](bug-k65-cgroup-removed-before-its-first-process.md): a test failed once with "tasks: no such device"
- [K67](bug-k67-cut-site-loses-buyers-on-starved-cores.md): a cut-off site's sale lost buyers on starved cores
- [K68](bug-k68-outage-tests-refuse-on-starved-cores.md): tests of outages had buyers refused on a crowded machine
- [K69](bug-k69-tests-on-starved-or-paused-cores.md): four tests that failed on starved or paused cores
- [K70](bug-k70-two-single-failures.md): two single failures, whose fixes were only inferred
- [K72](bug-k72-three-fixed-failures-rerun.md): three tests whose failures had been fixed, run again

### Found beside the fixes, or in them

- [J1000](bug-j1000-stream-strands-a-right.md): a node that is stopped while a stream is open exits with that instance's right
- [J1001](bug-j1001-drain-with-no-successor.md): a drain ends the only working instance and reports success, though every successor has failed to start
- [J1002](bug-j1002-stream-holds-the-last-right-at-a-drain.md): at a drain, one open stream keeps a function with a quota of 1 down for all of `stream_grace`
- [J1003](bug-j1003-private-function-keeps-a-cut-off-node-ready.md): a cut-off node that can run only a private function passes `/readyz`, and refuses every client
- [J1004](bug-j1004-scale-believes-a-cut-off-node.md): while the first node of a login was cut off, `scale` said that a deployed function did not exist
- [J1005](bug-j1005-cut-off-node-ends-a-new-tokens-commands.md): while the first node of a login is cut off, commands are told that the cluster does not have a new token
- [J1020](bug-j1020-time-zone-lost-behind-a-pooler.md): behind PgBouncer, the time zone in a database's address lasts for one statement, so confirmed writes store wrong times
- [J1021](bug-j1021-no-cancel-behind-a-pooler.md): behind PgBouncer, a context that ends does not cancel its statement, which commits long afterwards
- [J1022](bug-j1022-cleaning-misses-a-poolers-session.md): behind PgBouncer in transaction mode, a session is not cleaned, so one request's setting sends others' confirmed writes astray
- [J1023](bug-j1023-no-hook-after-a-restart-behind-a-proxy.md): a server that is restarted behind nginx serves without its hook
- [J1024](bug-j1024-hook-repeated-behind-a-proxy.md): one server behind nginx gets each hook once for every worker of nginx
- [J1025](bug-j1025-workers-missed-by-chance.md): a hook misses sound workers by chance, which refuses a quarter of the deploys of nginx with four workers
- [J1026](bug-j1026-post-sent-hundreds-of-times.md): a Go function's POST that cannot be rewound reaches its host hundreds of times if that resets it with PROTOCOL_ERROR
- [J1027](bug-j1027-types-of-the-former-database.md): after `secret set` moves a function to a restored database, its statements fail with the former one's type numbers
- [J1028](bug-j1028-stop-cuts-a-slow-http2-answer.md): behind the shipped HAProxy configuration, a node's orderly stop cuts the answer of an HTTP/2 client on a slow line
- [J1029](bug-j1029-whiteout-after-a-hard-link.md): a container image's deleted file is still there if the layer that deletes it has made a hard link to it
- [J1030](bug-j1030-scratch-volume-inside-another.md): a Volume under `scratch_volumes` stays read-only if it lies inside another Volume
- [J1031](bug-j1031-poolers-settings-discarded.md): a Go function's statement undoes PgBouncer's `connect_query`, so its own and other services' confirmed writes go to the wrong schema
- [J1032](bug-j1032-late-hook-takes-a-buyers-timeout.md): a late worker's hook is taken out of a buyer's `timeout`, so a sound order gets 504
- [J1040](bug-j1040-long-pasted-secret-cut-short.md): a secret of over 4,095 bytes that is pasted at the prompt is cut short, and the command succeeds
- [J1041](bug-j1041-rollback-repeated-as-advised.md): a rollback whose answer is lost says to run it again, and that gives all buyers still older code
- [J1042](bug-j1042-deploying-again-is-not-safe.md): after a deploy is repeated as its error advises, `rollback` succeeds and leaves the new code serving
- [J1043](bug-j1043-drain-ends-the-last-working-replica.md): a drain ends a function's last working replica though no successor could start, and reports success
- [J1044](bug-j1044-set-bars-the-way-back.md): `forktree set` keeps a node from going back to 0.2, though nothing was published
- [J1045](bug-j1045-drain-waits-for-its-own-permits.md): a draining node waits for a successor that needs the connection permits which it holds itself
- [J1046](bug-j1046-status-passes-with-a-full-etcd.md): `status` exits with 0, and names no trouble, while a full external etcd refuses every change
- [J1047](bug-j1047-deleted-secret-given-to-new-replicas.md): new replicas start with a secret that was deleted, and no command says so
- [J1048](bug-j1048-secret-keeps-a-carriage-return.md): `secret set` keeps the carriage return of a file that was saved on Windows
- [J1049](bug-j1049-revoked-token-works-during-a-restore.md): in a restore by the recipe, a revoked token works again until step 4, and what it deploys stays
- [J1050](bug-j1050-large-catalog-never-restarts.md): three voters with sound disks cannot start again once checkpoint and log together pass 1.25 GiB
- [J1120](bug-j1120-trace-after-answer.md): a trace or a context alone cannot say whether an order is real
- [J1160](bug-j1160-replica-without-data-past-max-age.md): past `max_age`, replicas with no data joined clones that had it
- [J1200](bug-j1200-timers-late-after-a-pause.md): after a pause, a Go function's timers waited all over again
- [J1201](bug-j1201-patient-fetch-lost-after-a-hang-up.md): a fetch that waited for its turn was lost after one hang-up
- [J1300](bug-j1300-interrupted-once-leaves-empty-table.md): a Go handler that is interrupted inside `sync.Once` leaves its table empty, and the instance answers from it
- [J1301](bug-j1301-interrupted-handler-keeps-its-mutex.md): an interrupted Go handler leaves its mutex locked, and the instance is not replaced while another path answers
- [J1302](bug-j1302-worker-beside-a-server-gets-no-sigterm.md): a worker beside a server that outlasts its grace gets no SIGTERM, and loses confirmed orders
- [J1303](bug-j1303-clone-overwrites-a-seed-sequence.md): a clone overwrites the program's own NumPy `SeedSequence`
- [J1304](bug-j1304-server-on-its-host-name-not-at-localhost.md): a replica that listens on its host name is no longer at `localhost`
- [J1305](bug-j1305-do-block-with-its-own-setting-refused.md): a `DO` block that makes a setting for its own use is refused
- [J1306](bug-j1306-numpy-set-bit-generator-repeats.md): after `numpy.random.set_bit_generator`, all clones draw the same numbers
- [J1307](bug-j1307-own-address-from-a-socket-is-shared.md): replicas that learn their own address from a socket all get the host's
- [J1308](bug-j1308-another-clients-setting-is-put-back.md): behind PgBouncer, the node puts back a setting that another client has reset, so confirmed writes go to the wrong schema
- [J1320](bug-j1320-rollback-starts-replicas-without-data.md): after a rotation, a rollback during an outage replaces clones with replicas that have no data
- [J1321](bug-j1321-rollback-after-a-failed-rotation.md): a rollback after a failed rotation takes the function down, and undoing it does not help
- [J1322](bug-j1322-upgraded-revision-is-never-renewed.md): after the upgrade, a revision whose start always gets a 404 is never renewed or rotated
- [J1323](bug-j1323-shrinking-data-stops-renewals.md): data under TLS that shrinks by over a quarter stops all renewals and rotations
- [J1324](bug-j1324-restored-etcd-wants-the-former-token.md): no node started on an external etcd that was restored from before a change of the join token
- [J1325](bug-j1325-one-new-token-ends-all-nodes.md): with an external etcd, one node that started with a new join token ended every running node
- [J1340](bug-j1340-nginx-refused-a-hasty-body.md): nginx in h2c refused the first POST on each connection
- [J1341](bug-j1341-loop-keeps-rehearsed-trace.md): a loop that a rehearsed request has started marks all later real orders as rehearsed
- [J1342](bug-j1342-a-refused-upload-kept-its-place.md): an upload that a server has paused and refused hangs its client, and keeps its place after the client has left
- [J1343](bug-j1343-a-closed-websocket-kept-its-place.md): a WebSocket that its server has closed keeps its place while the client is silent
- [J1360](bug-j1360-streams-keep-a-windows-room.md): an equal's streams keep a window's room for all of their `stream_grace`
- [J1361](bug-j1361-slow-starts-are-all-given-up.md): at a full quota, starts that are only slow are given up together, and `scale` fails
- [J1362](bug-j1362-streams-on-two-draining-nodes.md): streams on two draining nodes keep all rights, and the function is down for their `stream_grace`
- [J1363](bug-j1363-agent-hid-a-default-pythonpath.md): a replica loses its script's default for `PYTHONPATH`, and the deploy does not notice
- [J1364](bug-j1364-stop-gives-up-slow-successors.md): a stop loses requests, because each slow successor is given up after 10 s
- [J1365](bug-j1365-slow-hook-is-taken-for-hung.md): a clone whose hook always takes over 10 s is given up as hung
- [J1380](bug-j1380-rollback-to-a-deleted-secret.md): a rollback to a revision whose secret was deleted takes a healthy function down
- [J1400](bug-j1400-loan-ends-during-the-look.md): a deploy was refused for a `Conn` that had just been given back
- [J1500](bug-j1500-no-permit-when-all-nodes-stop.md): when all nodes stop together, a server with `connection_limits` cannot connect in its grace, and loses its buffer
- [J1501](bug-j1501-last-call-waits-at-one-link-only.md): a stopping instance's call does not wait for a start at the second link, so a scale-in loses its buffer
- [J1502](bug-j1502-priority-ends-a-callee-first.md): a higher priority ends a callee beside its caller, so the caller's buffer is lost
- [J1503](bug-j1503-stop-beside-full-nodes-ends-a-callee-first.md): a node that stops beside full nodes ends a callee beside its caller, so the caller's buffer is lost
- [J1504](bug-j1504-lowered-limit-is-exceeded-anew.md): a host that is within a lowered `connection_limits` is then given more connections than it allows
- [J1505](bug-j1505-min-is-said-not-to-fit.md): `set --min` warns that a minimum cannot be met, and advises lowering a busy function's quota, though it is met at once
- [J1506](bug-j1506-samples-keep-their-callees-room.md): starts whose sample waits for a callee keep the room that it needs, so a scale-out gets no instance for one `timeout` or more
- [J1507](bug-j1507-release-cuts-new-streams-at-once.md): a release at a full quota waits 30 s for streams, and then cuts all that began meanwhile, with no grace
- [J1520](bug-j1520-a-helper-counts-as-a-killed-worker.md): whole answers become 502 when a server ends a child process of its own
- [J1521](bug-j1521-an-abandoned-upload-crashes-node.md): one client that abandons an upload crashes a Node.js h2c server, which loses its confirmed orders
- [J1522](bug-j1522-a-stop-cuts-a-confirmed-upload.md): SIGTERM on the entry node cuts an upload that was sent in full and answered with 202
- [J1523](bug-j1523-a-closed-connection-drops-an-uploads-end.md): a Node.js h2c server that answers first loses the end of confirmed uploads, with no fault at all
- [J1524](bug-j1524-a-process-title-cuts-an-upload.md): a Node.js server that sets `process.title` loses most of an upload that it has answered with 202
- [J1525](bug-j1525-an-idle-client-holds-up-a-stop.md): one idle HTTP/2 client makes a node's stop take 35 s, not 3
- [J1526](bug-j1526-drain-timeout-cuts-a-last-call.md): `--drain-timeout` aborts a large call that an instance makes in its grace, so confirmed orders are lost
- [J1527](bug-j1527-a-drain-ends-a-callee-beside-its-caller.md): a drain ends a callee at its quota beside its caller, so the caller's confirmed orders are lost
- [J1528](bug-j1528-an-old-revisions-calls-are-forgotten.md): a stop just after a release that drops `calls` ends the callee before the old revision, whose orders are lost
- [J1529](bug-j1529-a-trap-keeps-sigterm-from-the-server.md): under `npm start` and a script with a `trap`, the server gets no SIGTERM, and loses its confirmed orders
- [J1530](bug-j1530-invoking-an-event-stream-ends-its-instance.md): `invoke --revision` of an endless event stream ends a healthy instance
- [J1540](bug-j1540-rollback-takes-a-failing-secret.md): after any earlier rotation, a rollback still takes a secret that is known to fail, and the function goes down
- [J1541](bug-j1541-split-rollback-to-a-deleted-secret.md): during a split, a rollback gives all traffic to a revision whose secret was deleted
- [J1542](bug-j1542-upgrade-ends-a-function-with-a-deleted-secret.md): the upgrade from 0.3 takes down a function whose start secret was once deleted
- [J1543](bug-j1543-deleted-secret-returns-when-set-anew.md): setting a deleted secret anew lets new instances start with the deleted value
- [J1544](bug-j1544-null-in-a-manifest-is-misread.md): `clone: null` turns cloning on, an empty `private:` is public, and `null` drops out of `command`
- [J1545](bug-j1545-flags-read-leading-zeros-as-octal.md): a flag's number with a leading zero is read as octal
- [J1546](bug-j1546-secret-in-utf-16.md): `secret set` stores a text file in UTF-16 with its mark, zero bytes and line end
- [J1547](bug-j1547-upgraded-replicas-get-no-new-secret.md): after the upgrade, replicas whose start always fails an optional call never get a new secret
- [J1548](bug-j1548-scale-nodes-fails-during-the-upgrade.md): during the upgrade from 0.3, `scale --nodes` through a new node reports that no instance is ready
- [J1549](bug-j1549-replica-cannot-reach-its-own-address.md): a replica with `allow_hosts` or `calls` cannot connect to its own host name or address
- [J1550](bug-j1550-drain-ends-a-quiet-functions-replica.md): a drain ends the last replica of a quiet function with `min: 0`, though no other can start
- [J1551](bug-j1551-drain-gives-a-canary-all-buyers.md): a drain ends the main revision's last replica, and a canary of 5% gets every buyer
- [J1552](bug-j1552-drain-gives-up-on-slow-failures.md): a drain ends the last working replica if its successors take some seconds to fail
- [J1560](bug-j1560-old-node-rewrites-a-rollback.md): a node of 0.3 could rewrite a record after a rollback, and drop its outgoing snapshots
- [J1561](bug-j1561-up-loses-its-token.md): a local cluster did not come up again after an early loss of power
- [J1562](bug-j1562-two-forced-founders.md): two empty voters that were forced together never had a quorum
- [J1563](bug-j1563-set-refused-during-an-upgrade.md): `set` was refused through new nodes during the upgrade from 0.3
- [J1570](bug-j1570-frozen-writer-keeps-locks.md): a node that freezes halfway through sending a `COPY` or a batch keeps its transaction's locks
- [J1571](bug-j1571-description-outlasts-search-path.md): within a transaction, a statement's description outlasted a query that changed the `search_path`
- [J1572](bug-j1572-half-a-second-to-finish.md): after a handler hung, a Go instance had half a second to take the order to finish
- [J1573](bug-j1573-no-room-for-a-last-call.md): a stopping instance's call fails if its callee has no instance, and holds or minimums have all other room
- [J1574](bug-j1574-setting-that-no-text-shows.md): behind PgBouncer, a setting with a made-up name stays for later requests if no statement or stored function shows it
- [J1580](bug-j1580-drain-ends-the-only-rights-instance.md): at a full quota, a drain ends the last instance though no successor can start
- [J1590](bug-j1590-hooks-behind-an-unknown-proxy.md): a server behind an unknown proxy gets a hook too often, or none after a restart
- [J1600](bug-j1600-namesake-reads-what-a-clone-runs.md): an account with the number of an image's User reads the parent, and programs that a clone runs
- [J1601](bug-j1601-repeat-of-an-unrecorded-scale.md): a repeated scale undid a later one, if etcd had stopped just after giving its order
- [J1700](bug-j1700-second-sigterm-under-a-script.md): under `npm start` and a script that passes SIGTERM on, the server gets a second, and loses its confirmed orders
- [J1701](bug-j1701-distant-database-reads-slowly.md): a large result from a distant database takes over five times as long, and its request times out
- [J1702](bug-j1702-goroutines-transaction-lacks-last-connection.md): requests whose goroutine needs a second transaction wait for each other beside a free connection, and fail
- [J1703](bug-j1703-large-insert-runs-a-commit.md): behind PgBouncer, with `describe_exec`, an `INSERT` of over 1 MB succeeds and writes nothing
- [J1704](bug-j1704-unseen-setting-is-not-cleaned.md): behind PgBouncer, even in session mode, a stored function's setting sends later requests' confirmed writes astray
- [J1705](bug-j1705-listen-in-a-function-hears-nothing.md): behind PgBouncer in session mode, a `Conn` that listens through a stored function gets no notification
- [J1706](bug-j1706-no-session-without-pg-proc.md): behind PgBouncer, a role that may not read `pg_proc` cannot connect at all
- [J1707](bug-j1707-full-disks-stop-scale.md): with full disks, `scale` starts nothing and `node stop --force` is refused
- [J1708](bug-j1708-keys-in-secrets-are-logged.md): a key is logged whole if its secret has it as a URL's user, or as a name in JSON
- [J1709](bug-j1709-upgrade-with-lone-voter-stops-sales.md): with a lone voter and one stopped member, the upgrade from 0.3 ends all sales
- [J1710](bug-j1710-copy-gets-the-holds-time.md): behind PgBouncer, rows that a `Conn` copies in get the time of its statement before
- [J1720](bug-j1720-refused-upload-keeps-a-server-from-closing.md): after one refused upload, a server in HTTP/2 cannot close, and loses its confirmed orders
- [J1722](bug-j1722-agent-for-heaps-in-a-confined-child.md): a replica in HTTP/2 cannot run a script under Node.js's permission model
- [J1723](bug-j1723-clone-cannot-read-its-own-processes.md): in a cloned image with a `User`, a child cannot open its parent's `/proc/PID/fd`
- [J1724](bug-j1724-drain-waits-for-an-optional-host.md): at a full quota, `node drain` waits for a host that the server starts without
- [J1725](bug-j1725-renewal-leaves-a-start-up-lock-held.md): with every host up, a renewal leaves a start-up lock held, and no later start succeeds
- [J1726](bug-j1726-drain-ends-the-last-instance-of-a-full-pool.md): `node drain` ends a function's last instance though its successors fail, if its pool is at the connection limit
- [J1727](bug-j1727-new-secret-waits-after-optional-data-grows.md): replicas get no new secret once optional data that they read under TLS has grown
- [J1728](bug-j1728-failed-heartbeat-stops-all-clones.md): a server that reloads nothing gets no instance while its heartbeat fails
- [J1729](bug-j1729-background-server-taken-for-a-foreground-one.md): after a loop that reads a file, a script's background server gets two SIGTERMs, and loses its confirmed orders
- [J1740](bug-j1740-full-pool-lets-a-drain-end-the-last-instance.md): a drain ends the last instance though its successors fail, if its pool has all of `connection_limits`
- [J1741](bug-j1741-idle-callees-keep-free-room.md): one stream on a replaced instance keeps free room for idle callees, so another function's `scale` fails
- [J1742](bug-j1742-lagging-callee-is-shut-off.md): a node that stops with an open stream keeps a callee that other nodes cannot reach, and its caller's buffer is lost
- [J1743](bug-j1743-stalled-planner-cuts-streams.md): a planner's short stall during a release cuts other nodes' streams, within their grace
- [J1800](bug-j1800-release-takes-no-room-from-a-lower-priority.md): a release stops a higher priority's only replica first, while a lower priority keeps all other room
- [J1801](bug-j1801-lower-priority-ends-a-canary.md): a lower priority's demand ends a higher priority's canary, which then gets no traffic
- [J1802](bug-j1802-callers-scale-in-cuts-an-equals-stream.md): in a full cluster, a caller's scale-in cuts an unrelated function's stream at once
- [J1820](bug-j1820-head-states-the-first-parts-length.md): `HEAD` to a Go function states the length of the answer's first part as that of the whole
- [J1821](bug-j1821-flushed-204-cancels-its-handler.md): a Go handler that flushes a 204 has its context cancelled, and its confirmed order is not saved
- [J1822](bug-j1822-no-sigterm-in-a-scripts-pipeline.md): under a script with a trap and `main | tee`, the server gets no SIGTERM, and loses its confirmed orders
- [J1823](bug-j1823-unseen-setting-stays-under-load.md): behind PgBouncer in transaction mode, a setting that a function in C makes under load stays, and later requests get wrong results
- [J1824](bug-j1824-named-statement-keeps-old-descriptions.md): on a connection with a named statement, other statements keep their old descriptions, and 19.99 is stored as 19
- [J1825](bug-j1825-new-address-waits-for-the-hung-database.md): after `secret set` has moved a Go function off a database that hangs, its statements fail for 5 s more
- [J1826](bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md): under a launcher that passes SIGTERM on, a script's trap keeps it from the server, which loses its confirmed orders
- [J1827](bug-j1827-no-sigterm-under-job-control.md): after `set -m`, a script's trap keeps SIGTERM from its foreground server, which loses its confirmed orders
- [J1828](bug-j1828-steady-reader-taken-for-a-frozen-node.md): a transaction that reads a large result at a steady 70 rows a second loses its connection
- [J1829](bug-j1829-half-an-answer-of-a-forked-process.md): half an answer passes as whole if the process that was forked for it exits with an error
- [J1830](bug-j1830-another-clients-listen-ends-the-hold.md): behind PgBouncer in transaction mode, another client's `LISTEN` sends a function's confirmed writes to the wrong schema
- [J1831](bug-j1831-cancel-hits-the-hold.md): behind PgBouncer in transaction mode, a statement that times out can leave its `search_path` to other requests, whose confirmed writes go astray
- [J1832](bug-j1832-clones-worker-gets-its-hook-again.md): a clone's worker whose threads start programs gets `after_clone` again and again while it serves
- [J1840](bug-j1840-restore-drill-answers-live-buyers.md): a backup that is restored on spare machines answers the live cluster's buyers, with a withdrawn revision
- [J1841](bug-j1841-rollback-to-a-deleted-secret-file.md): a rollback to a revision whose entry under `secrets` was deleted takes the function down
- [J1842](bug-j1842-long-secret-in-utf-16-is-cut.md): `secret set` stores only the first 8,194 characters of a value in UTF-16, and succeeds
- [J1843](bug-j1843-rollback-trusts-another-revisions-secret.md): the rollback of a release that came with a new secret takes the function down
- [J1844](bug-j1844-trial-deploy-takes-the-main-revisions-secret.md): after `deploy --traffic 0` with a new secret, the revision that has all the traffic can start no instance
- [J1880](bug-j1880-replica-starts-without-its-data.md): a replica that starts during an outage answers without its data
- [J1890](bug-j1890-a-direct-request-drops-trailers.md): a direct request dropped trailers
- [J1891](bug-j1891-a-direct-request-waits-for-a-frozen-node.md): a direct request waited minutes for a frozen node
- [J1910](bug-j1910-cancelled-upload-ends-the-node.md): a client that gives up an upload ends the whole node
- [J1911](bug-j1911-trial-takes-an-uploads-timeout.md): every upload gets 504 and ends its instance, though its handler keeps to `timeout`
- [J1912](bug-j1912-redirect-confirms-a-withheld-body.md): a client gets the server's 303 for a body that the node withheld
- [J1913](bug-j1913-overload-closes-ordinary-http2-connections.md): in a burst, ordinary HTTP/2 clients' connections are closed under their running requests
- [J1914](bug-j1914-late-trailer-ends-the-connection.md): the trailer of a refused upload ends its HTTP/2 connection, with the other requests on it
- [J1915](bug-j1915-slow-ready-passes-the-trial.md): a server whose `ready` takes over half a second passes the trial, and runs hidden requests
- [J1916](bug-j1916-request-waits-behind-a-flushed-204.md): after a flushed 204, the connection's next request waits for that handler, and a drain drops it
- [J1920](bug-j1920-rollback-with-a-changed-secret-file.md): a rollback stops the function if the older code cannot start with the present value under `secrets`
- [J1921](bug-j1921-half-stay-retired-in-a-spike.md): a release at a full quota keeps half of the instances out of service while buyers are refused
- [J1922](bug-j1922-half-of-a-min-missing-after-a-release.md): after a release on full nodes, half of a `min` stays missing while streams have their grace
- [J1923](bug-j1923-last-call-stops-a-higher-prioritys-min.md): one last call of a lower priority stops a function with a `min`, while its place stands empty
- [J1924](bug-j1924-every-site-borrows-from-a-min.md): a callee borrows a place of its caller's `min` in every site
- [J1925](bug-j1925-a-min-spread-over-sites-lends-nothing.md): a `min` with one instance in each site lends its callee nothing, and no request succeeds
- [J1930](bug-j1930-paused-server-gets-sighup.md): under tini, a script with a trap on EXIT has its server killed by SIGHUP, and confirmed orders are lost
- [J1931](bug-j1931-image-does-not-own-its-signal-py.md): a container image whose start script changes the modes of its own Python no longer starts
- [J1932](bug-j1932-secret-in-a-uint8array-is-logged.md): a whole secret is logged in decimal if Node prints it as a Uint8Array
- [J1933](bug-j1933-two-sigterms-under-timeout.md): under `timeout`, a script with a trap has its server get two SIGTERMs, and confirmed orders are lost
- [J1934](bug-j1934-redirected-input-keeps-sigterm-away.md): a script's trap keeps SIGTERM from a server whose input is redirected, or that a second script starts
- [J1935](bug-j1935-steady-reader-is-ended.md): a transaction that reads its rows steadily is ended as idle
- [J1940](bug-j1940-rollback-sent-a-whole-image.md): a rollback sent a node the whole image
- [J2040](bug-j2040-rollback-of-clones-with-a-changed-secret-file.md): a rollback stops a cloned server if the older code's hook fails with the present value under `secrets`
- [J2041](bug-j2041-drain-after-a-secret-file-is-deleted.md): `status` and `node drain` overlook a deleted entry under `secrets`, and the drain stops the function
- [J2042](bug-j2042-no-token-during-the-upgrade.md): during the upgrade from 0.3, an upgraded node refuses `token create`, for a reason that is untrue
- [J2043](bug-j2043-stop-signal-under-a-script.md): a server under an image's start script gets SIGTERM in place of the image's StopSignal
- [J2044](bug-j2044-past-a-max-age-that-it-lacks.md): after a rotation, `revisions` says that a revision with no `max_age` is past it
- [J2000](bug-j2000-restart-on-a-full-disk-runs-no-clone.md): a node that restarts on a full disk runs no cloned server
- [J2001](bug-j2001-hold-outlives-a-delete.md): a `scale` on a cut-off node outlives a later `delete`, and holds the next function of that name
- [J2002](bug-j2002-drain-gives-rights-to-a-node-without-etcd.md): a drain gives its rights to a neighbour that has lost etcd, and a function stops
- [J2003](bug-j2003-drain-with-no-fit-successor.md): `node drain` ends a function's last instances though no other node can run it
- [J2045](bug-j2045-rollback-through-an-unfit-node.md): a rollback through a node that cannot run the server skips the trial, and stops the function
- [J2046](bug-j2046-no-rotation-once-the-taker-is-retired.md): once the node that deployed a server is retired, its rotation never comes if the two holders cannot run it
- [J2047](bug-j2047-ready-though-every-start-fails.md): `/readyz` passes on nodes that refuse every buyer because all starts fail
- [J2048](bug-j2048-old-nodes-publish-during-the-upgrade.md): nodes of 0.3 publish during the upgrade, though the changelog says that nothing is published
- [J2049](bug-j2049-lone-voters-full-disk.md): a lone voter's full disk keeps the cluster from starting, though the changelog says that none does
- [J2020](bug-j2020-cancelled-requests-block-their-connection.md): cancelled requests keep their places on an HTTP/2 connection, and a purchase waits for their timeout
- [J2021](bug-j2021-large-result-comes-eight-bytes-at-a-time.md): a large result that is read at full speed drops to 8 bytes a call, and takes minutes
- [J2022](bug-j2022-burst-resets-purchases-that-ran.md): in a burst, HTTP/2 purchases that have run are reset, though their clients read at once
- [J2023](bug-j2023-request-waits-behind-a-whole-answer.md): a request waits behind a handler that has sent all of its answer
- [J2024](bug-j2024-steady-http2-reader-loses-its-answers.md): a client that reads steadily on a slow link loses nearly all its answers, if it asks for them at once in HTTP/2
- [J2025](bug-j2025-refused-uploads-trailer-fails-a-purchase.md): a refused upload's trailer gives another client's purchase a 502, behind a Go h2c server
- [J2026](bug-j2026-cancelled-request-lets-a-stop-cut-an-answer.md): a node's orderly stop cuts a slow HTTP/2 client's answer, if that client has cancelled another request
- [J2080](bug-j2080-slow-reader-of-a-large-result.md): a transaction that reads a large result slowly loses its connection
- [J2120](bug-j2120-stop-signal-kills-a-server-under-a-script.md): a server under an image's script dies of the base image's StopSignal, and loses its confirmed orders
- [J2121](bug-j2121-second-sigterm-behind-a-proxy.md): an application behind nginx gets a second SIGTERM at half of `grace`, and loses its confirmed orders
- [J2122](bug-j2122-clone-is-told-its-child-does-not-exist.md): in a cloned image with a `User`, `access` says that a running child's `/proc/PID` does not exist
- [J2123](bug-j2123-server-is-stopped-before-its-worker.md): a script that stops its worker first has its server stopped under it, and confirmed orders are lost
- [J2124](bug-j2124-two-sigterms-after-a-relay-that-exits.md): after a trap that passes SIGTERM on and exits, an application behind nginx gets a second, and loses its confirmed orders
- [J2125](bug-j2125-node-without-the-badge-clones-no-image-with-a-user.md): a node that lacks `CAP_SYS_PACCT` cannot clone an image with a `User`, and does not say why
- [J2130](bug-j2130-restarted-node-takes-every-permit.md): a restarted node takes all of the fleet's connection permits, and uses none
- [J2131](bug-j2131-jetty-takes-settings-for-a-flood.md): Jetty takes the SETTINGS after each trailer for a flood, and uploads get 502
- [J2132](bug-j2132-stop-cancels-a-handler-that-has-answered.md): a SIGTERM to the entry node cancels a handler that has sent its whole answer
- [J2140](bug-j2140-loan-waits-for-a-long-request.md): a callee's loan waits for one long request, while other sites are idle
- [J2141](bug-j2141-rollback-refused-at-a-connection-limit.md): at a full connection limit, a rollback's trial clone is refused, and so is the rollback
- [J2142](bug-j2142-chain-of-callees-starves.md): a callee's callee gets no place, if its caller's site has no other
- [J2143](bug-j2143-stop-kills-a-rollbacks-trial-clone.md): a node that stops just after a rollback kills the trial clone in its grace
- [J2144](bug-j2144-no-loan-while-the-callee-ends.md): no site lends a callee a place while its last instance is ending in another
- [J2145](bug-j2145-rollback-refused-at-the-hosts-own-limit.md): a clone's rollback is refused when its database has no connection to spare
- [J2146](bug-j2146-release-gives-a-callee-more-places.md): after a release of its caller, a callee keeps a place of the min in several sites
- [J2150](bug-j2150-trap-in-the-background-looks-put-off.md): a trap that runs its stop routine in the background has its server stopped under it, and confirmed orders are lost
- [J2151](bug-j2151-tracing-slows-a-stopping-server.md): tracing slows a stopping server that starts threads, so it is killed before it has saved its orders
- [J2160](bug-j2160-loan-visits-every-site.md): if a caller takes over 5 s to exit, its callee's loan visits every site before any buyer is served
- [J2161](bug-j2161-loan-retires-all-but-one-of-a-min.md): a loan that passes on retires all but one instance of a `min`
- [J2162](bug-j2162-untried-rollback-at-a-connection-limit.md): at a full connection limit, a rollback goes untried to clones that cannot start, and the function stops
- [J2163](bug-j2163-rollback-waits-for-its-trials-grace.md): after a rotation, a rollback changes nothing until its trial clone's grace is over
- [J2060](bug-j2060-loan-waits-in-two-busy-sites.md): a callee's loan waits for long requests in two sites, while a third is idle
- [J2170](bug-j2170-client-that-left-keeps-an-instance-in-use.md): a client that has closed its connection keeps a Go instance in use
- [J2171](bug-j2171-stop-has-the-client-cancel-its-handler.md): a stop has the client close its connection, which cancels a handler that has answered
- [J2172](bug-j2172-short-drain-timeout-kills-a-trial-clone.md): a short drain timeout kills a rollback's trial clone within its grace
- [J2180](bug-j2180-race-detector-stalls-the-depots-tests.md): on a busy host, the race detector stalls the depot's tests
- [J2220](bug-j2220-quick-close-cancels-an-answered-handler.md): at a drain, a client that closes at once now and then cancels a handler that has answered
- [J2221](bug-j2221-stop-cancels-a-callee-that-has-answered.md): a SIGTERM to a caller's node cancels a callee that has sent its whole answer
- [J2240](bug-j2240-go-functions-rollback-is-not-tried.md): a rollback stops a Go function whose older code cannot start with a secret's present value
- [J2241](bug-j2241-rollback-to-a-sealed-secret.md): after a new join token, a rollback to a revision whose secret no longer opens stops the function
- [J2242](bug-j2242-clone-with-no-hook-is-not-tried.md): a rollback stops a cloned server with no hook, if the older code's sample fails with a secret's present value
- [J2243](bug-j2243-canarys-rollback-is-not-tried.md): the rollback of a canary stops a server whose main revision cannot start with a secret's present value
- [J2244](bug-j2244-rollback-during-the-upgrade-after-a-failed-rotation.md): during the upgrade, a rollback after a failed rotation stops the function
- [J2245](bug-j2245-return-to-a-former-secret-waits-for-the-taker.md): after a failed rotation, a rollback stops the function for 80 s if the node that took the deploy has lost etcd
- [J2222](bug-j2222-stop-with-no-successor-cuts-a-download.md): a stop with no successor cuts a download after 2 s, if any function has `calls` or `connection_limits`
- [J2300](bug-j2300-stalled-node-resets-requests-as-it-stops.md): a node that is held up as it stops resets requests that reached it in time
- [J2200](bug-j2200-rollback-of-a-split-starts-with-a-former-secret.md): a rollback that ends a split starts replicas with the former secret
- [J2201](bug-j2201-higher-priority-takes-a-min-through-its-loans.md): a higher priority takes a caller's `min`, one loan to its callee at a time
- [J2260](bug-j2260-members-miss-the-race-detectors-options.md): etcd's process misses the race detector's options
- [J2261](bug-j2261-restarted-member-calls-a-sound-disk-damaged.md): a restarted member calls a sound database damaged
- [J2262](bug-j2262-segment-size-is-set-while-an-etcd-reads-it.md): the size of log segments is set while another etcd reads it
- [J2280](bug-j2280-rollback-goes-untried-if-etcd-stalls.md): a rollback goes untried if etcd stalls for 2 s as it begins
- [J2301](bug-j2301-signal-to-the-node-kills-a-clone.md): on busy cores, a signal within the node now and then kills a cloned server
- [J2320](bug-j2320-status-misses-an-overload-with-stranded-rights.md): `status` named nothing while too few rights lost a third of the buyers
- [J2321](bug-j2321-recalled-rights-wait-for-streams.md): a right that was taken from an instance with streams served nobody for `stream_grace`
- [J2322](bug-j2322-status-misses-a-shortage-that-comes-and-goes.md): `status` names no claim that is met now and then
- [J2323](bug-j2323-chain-with-no-spare-right-loses-buyers-in-bursts.md): a chain with no right to spare loses a few buyers in a burst
- [J2324](bug-j2324-minimum-at-its-quota-stays-one-short.md): a minimum that needs every right stays one short in a full fleet
- [J2340](bug-j2340-rollback-refused-at-the-nodes-own-pool.md): a Go function's rollback is refused while the bad revision keeps the node's database connections busy
- [J2341](bug-j2341-rollback-refused-for-a-secret-that-is-not-read.md): after a new join token, a rollback is refused to a revision that would start well
- [J2360](bug-j2360-stop-waits-for-an-ended-callers-websocket.md): a stop waits its whole time for the WebSocket of a caller that has ended
- [J2381](bug-j2381-one-stream-keeps-rights-on-a-slow-node.md): one event stream keeps a full quota's rights on a slow node
- [J2382](bug-j2382-callee-keeps-a-named-node-from-a-higher-priority.md): a callee with no `min` keeps a named node from a higher priority, beside an empty node
- [J2400](bug-j2400-rollback-untried-if-the-database-is-silent.md): a rollback goes ahead though its trial failed, if the database's new address does not answer
- [J2401](bug-j2401-callee-is-ended-for-a-place-that-is-then-taken.md): a min's callee is ended to move to a free place, which the same request then takes
- [J2420](bug-j2420-rollback-untried-while-sessions-are-prepared.md): J2400 remains on a node that has no session left of the older revision
- [J2500](bug-j2500-one-worker-holds-a-dead-connection.md): a wrong `checked_connections` line passes the deploy, and new clones answer 500
- [J2501](bug-j2501-node-ends-a-cut-upload.md): a Node.js server in h2c gets `end` for an upload that was cut
- [A wide window](bug-window-wider-than-the-lanes.md): clients' shares were reckoned from a saturated function's window, and not from its lanes
- [Time to spare](bug-refused-with-time-to-spare.md): a node with no instance refused requests that a peer had handed back, which looked like lost work
