# Caveats after 0.3, and what became of them

A model listed, at a219218a, 15 limits that the documents had gained after a failing run (L), and 14 promises that were weaker than at
c10dbb62 (W). Another, which had written none of the fixes, compared each with the bugs' pages and today's documents. It ran none of the cases.

| | What it was | Now | Bug | The fix, the attempt or the reason |
|---|---|---|---|---|
| L1 | On a crowded machine, `node_lost` can come after its bound. | Stays, as a known issue | [K19](../bugs/bug-k19-node-lost-comes-late.md) | No attempt. Reason: no process can bound its own wait for a processor. The promise does not excuse it. |
| L2 | A release at a full quota can refuse requests, and clones do not wait. | The second half is removed | [K18](../bugs/bug-k18-rollback-stops-all-clones-at-once.md), [K28](../bugs/bug-k28-release-with-nothing-to-spare.md) | Clones now take turns. Reason for the rest: a successor needs a right while it starts. |
| L3 | Copies that fill slow links give `node_lost` between healthy nodes. | Stays | [K17](../bugs/bug-k17-a-silent-link-looks-like-a-lost-node.md) | Five changes to retransmission and waiting were built and measured. Those that helped held up a dead node's requests for 8 s. |
| L4 | A cloned server can be killed if it forks beside `mremap`. | Stays, narrower | [K20](../bugs/bug-k20-fork-beside-mremap.md) | Three causes were fixed, and kills fell from 40 in 500 to 3 in 1,000. Holding `fork` and `munmap` too was rejected without building it. |
| L5 | A stopping node without root can drop connections. | Removed | [K23](../bugs/bug-k23-drain-without-root.md) | Fixed. |
| L6 | A release just before a sale, or on short cores, can cost requests. | Stays | [K28](../bugs/bug-k28-release-with-nothing-to-spare.md) | No attempt for short cores, and no test shows it. Two other causes were fixed, [M15](../bugs/bug-m15-slow-hook-at-a-release.md) and [Z9](../bugs/bug-z9-streams-hold-up-a-release.md). The reprices were not measured again. |
| L7 | The old revision stops after 20 s, not 40, if the node waited its turn or releases keep coming. | Stays, narrower | [J161](../bugs/bug-j161-slow-releases-refuse-buyers.md), [K24](../bugs/bug-k24-renewal-stops-clones-on-a-slow-link.md) | Releases now wait for copies, which made that 36 s, and renewals have no limit. Reason for the rest: past 40 s a node has nothing that it may sell. |
| L8 | A server's renewal sees only connections that are not accepted. | Removed without TLS | [K2](../bugs/bug-k2-renewal-after-a-failed-load.md) | The node reads the answers, and tries a start with no hosts. Reason for the rest: under TLS an error can look like data. |
| L9 | On a kept connection, one request can cost the next a 502 or a wait. | Removed by default | [K22](../bugs/bug-k22-a-kept-connection-cost-the-next-buyer.md) | Connections are kept only on request, at [a cost](cost-of-fixes-after-0.3.md). Reason for the rest: no agent can tell that a handler is done with its socket. |
| L10 | After a rollback, clones have former secrets. A server's trial misses a late call. | The first is removed | [K49](../bugs/bug-k49-rollback-clones-a-replaced-secret.md), [K10](../bugs/bug-k10-job-that-goes-by-the-date.md) | Fixed. No attempt for the late call: 0.2 found it, and [K55](../bugs/bug-k55-deploy-tests-lost-their-cases.md) only put its cases back as expected failures. |
| L11 | A direct request runs on after its token is revoked. | Removed | [K41](../bugs/bug-k41-direct-request-outlives-its-token.md) | Fixed. Its handler is left as by any client that hangs up. |
| L12 | A shop loses 21% to 38% of its checkouts when a site dies, and does not recover. | Stays, as a figure of 0.3 | [K21](../bugs/bug-k21-a-shop-did-not-recover-from-a-lost-site.md) | Four wrong decisions were fixed in the simulator. The 32 machines were not run again, so the fix is not shown there. |
| L13 | A scrape that blocks the only instance has buyers refused. | Stays | [K29](../bugs/bug-k29-one-place-and-a-hang.md) | No attempt. Reason: a buyer needs a place that the quota and `concurrency` forbid. |
| L14 | `rehearse` blames `quota` for a slow host, and advises too little for a callee. | Removed for a host that turns slow, and for the callee | [K40](../bugs/bug-k40-rehearsal-blames-the-quota.md) | Fixed. An evenly slow host still shows as `quota`, since more instances do answer more. The advice can now be too high. |
| L15 | Fair shares go by only the nearest three sites. | Stays | None | No attempt. |
| W1 | Failed reloads, daily jobs, inherited locks and ids from start-up became the duty of a clone's author. | Stays | [K7](../bugs/bug-k7-clones-share-a-senders-id.md), [K8](../bugs/bug-k8-bytes-that-start-up-drew-ahead.md), [K9](../bugs/bug-k9-one-owner-for-all-clones.md), [K10](../bugs/bug-k10-job-that-goes-by-the-date.md), [K11](../bugs/bug-k11-old-data-after-a-failed-reload.md) | Each is a known issue again. K8 and K10 are fixed in part, and K11's fix was built and undone. Renewing ids blindly was tried for K7, and broke right programs. No attempt for K9. Reason: such bytes look like any others. |
| W2 | `mt19937` and a static glibc's `rand` repeat, and a deliberate seed is renewed. | Stays | [J71](../bugs/bug-j71-generators-with-no-agent.md) | No attempt. 0.2's search of memory was removed on purpose, and such a program is refused until its manifest names it. |
| W3 | Fencing a node that only buyers reach became an assumption. | The assumption is removed; the bug is open | [J7](../bugs/bug-j7-a-node-that-only-buyers-reach.md), [K74](../bugs/bug-k74-fenced-though-members-cut-from-the-lead-reach-it.md) | Members are now asked through others. Reason for the rest: to every node it looks like a loss of power. |
| W4 | An automatic scale-out that nobody reports became an assumption. | The assumption is removed; the bug is open | [J160](../bugs/bug-j160-scale-out-dies-with-its-witness.md) | No new attempt. Reason: a report within 30 s needs a living node that knew of it. |
| W5 | A host that counts more connections than the limit became an assumption. | The assumption is removed; the bug is open | [K75](../bugs/bug-k75-a-restart-frees-places-that-the-host-counts.md) | A restarted node now counts its former sockets, for up to a minute. systemd's store of descriptors was not tried. |
| W6 | A lone voter's old disk became an assumption. Of two `scale`s across a cut, the larger wins. | Both stay, narrower | [K73](../bugs/bug-k73-lone-voter-waits-for-half.md), [K15](../bugs/bug-k15-earlier-scale-wins.md) | A voter in doubt now waits for every member. Reason for the second: both orders give every node the same messages and clocks. |
| W7 | A replaced revision's 40 s grew by twice the start time, for replicas. | Stays | None | No attempt. Without it, replicas that start slowly would leave buyers with no instance. |
| W8 | A higher priority may take a hold's room. | Stays, and is weaker | [N15](../bugs/bug-n15-a-hold-starved-its-callee.md), [J1573](../bugs/bug-j1573-no-room-for-a-last-call.md) | No attempt, since that is what `priority` is for. A callee may now take a hold's room too, and borrow from a `min`. |
| W9 | A backup had as little as a minute for its second pass. | Removed | [K5](../bugs/bug-k5-backup-lacks-a-snapshot.md) | Fixed. |
| W10 | A clone of a revision of 0.2 serves after a failed reload. A Go function with a database and 0.1's SDK does not start. | The first is removed | [K3](../bugs/bug-k3-old-revision-serves-its-deploys-prices.md) | Such revisions run as replicas. No attempt for the second, which is a step of the upgrade to 0.3. |
| W11 | A Go function's batch that nothing flushes is lost. | Stays | [J60](../bugs/bug-j60-batcher-with-no-timer.md), [K1](../bugs/bug-k1-hung-handler-lost-buffers.md) | No attempt. Reason: a normal server loses it too, and 0.2's way of sending it [rested on guesses](../decisions/clone-contract-go.md). |
| W12 | Patches are outside `--standby-mb`, streams add 1 GB, and a streamed body has any size. | Stays | None | No attempt. `--memory-limit-mb`, `--stream-memory-mb` and `max_body_kb` bound them. |
| W13 | "No instance is held until a request is whole" was untrue of streamed uploads. | Stays, and is now stated | None | No attempt. Reason: a server cannot read an upload as it comes without being held. With `max_body_kb`, requests are whole but for gRPC. |
| W14 | The lab's checker judges only the six numbered promises. A release may have 1,024 connections to a host, not 64. | Stays | None | No attempt. An [outside checker](promise-checks-after-0.3.md) judges more. |

## Conditions that the documents have gained since a219218a

These are beside the README's known issues, which each have a page. Bounds that only describe a new mechanism are left out.

| Page | Condition | Bug | Why |
|---|---|---|---|
| README, performance | Node.js and Java were measured with kept connections, and lose more by default. | [K22](../bugs/bug-k22-a-kept-connection-cost-the-next-buyer.md) | The cost of its fix |
| promises, planner, calls | A callee may take its callers' idle held instances, and borrow a place from a `min`. | [N15](../bugs/bug-n15-a-hold-starved-its-callee.md), [J1573](../bugs/bug-j1573-no-room-for-a-last-call.md) | Two promises conflict |
| promises, releasing | A lowered quota may wait for `stream_grace` and `grace` beyond its 30 s. | [R17](../bugs/bug-r17-streams-failed-delete-and-set.md) | Streams keep their grace |
| calls | A timeout ends a server's call only if that has the request's id. | [T2](../bugs/bug-t2-flush-refused-after-timeout.md) | Guesses lost orders |
| calls | Functions that call each other in a cycle end together. | [T15](../bugs/bug-t15-all-nodes-stop-together.md) | A cycle has no order |
| cloning | A replica that stands in for a clone does not serve while its warm-up's host is down. | [J1160](../bugs/bug-j1160-replica-without-data-past-max-age.md) | It would have no data |
| cloning | Under TLS, a server must exit if its first load fails, or its new data needs `forktree snapshot`. | [K2](../bugs/bug-k2-renewal-after-a-failed-load.md), [J1727](../bugs/bug-j1727-new-secret-waits-after-optional-data-grows.md) | Open |
| cloning, servers | Replicas are allowed their trial's failures, and should exit without their data. | [J1880](../bugs/bug-j1880-replica-starts-without-its-data.md) | Open |
| cloning | Replicas that 0.3 deployed are excused a failed call only if every node answers. | [J1547](../bugs/bug-j1547-upgraded-replicas-get-no-new-secret.md) | What its fix left |
| cloned-servers | A Ruby with no shared library is not noticed under `--disable=rubyopt`. | [K8](../bugs/bug-k8-bytes-that-start-up-drew-ahead.md) | What its fix left |
| cloned-servers | A clone's inotify queue may have only `IN_Q_OVERFLOW`. | [Y5](../bugs/bug-y5-events-and-datagrams-that-waited.md) | What its fix left |
| databases | A transaction that reads a large result too slowly is ended. | [T9](../bugs/bug-t9-frozen-reader-keeps-locks.md), [J2080](../bugs/bug-j2080-slow-reader-of-a-large-result.md) | Open |
| databases | Only `statement_timeout` ends a frozen node's `COPY` behind a pooler, or without root. | [J1570](../bugs/bug-j1570-frozen-writer-keeps-locks.md) | Open |
| databases | Behind a pooler, some statements keep or replace a session. In statement mode, settings are not cleaned. | [J1022](../bugs/bug-j1022-cleaning-misses-a-poolers-session.md), [J1574](../bugs/bug-j1574-setting-that-no-text-shows.md) | The cost of the fixes, and what they left |
| gateway | HAProxy in `mode http` needs four lines, and serves only HTTP/1. | [X3](../bugs/bug-x3-haproxy-passed-a-clients-claims.md), [K12](../bugs/bug-k12-haproxy-hid-an-abort.md) | HAProxy hides an abort |
| gateway | In HTTP/2 an answer may wait ten minutes behind others. | [J2024](../bugs/bug-j2024-steady-http2-reader-loses-its-answers.md) | The cost of its fix |
| gateway | A header of over 128 KiB can end a connection in HTTP/2. | [R8](../bugs/bug-r8-a-long-header-ended-a-connection.md) | What its fix left |
| go-functions | A hung handler replaces its instance at a `concurrency` of 1, or if it spins. | [K1](../bugs/bug-k1-hung-handler-lost-buffers.md), [J60](../bugs/bug-j60-batcher-with-no-timer.md) | Open |
| images | A clone with a `User` holds `CAP_SYS_PACCT`, or `CAP_SYS_CHROOT` if its node lacks that. | [J1600](../bugs/bug-j1600-namesake-reads-what-a-clone-runs.md), [J2125](../bugs/bug-j2125-node-without-the-badge-clones-no-image-with-a-user.md) | The cost of the first fix |
| operations | `token revoke` fails while most nodes are silent. | [K43](../bugs/bug-k43-revoked-token-works-again.md) | The cost of its fix |
| operations | The cluster's own token may make a change that has no audit entry. | [J1707](../bugs/bug-j1707-full-disks-stop-scale.md) | So that an outage can be mended |
| operations | `node drain` fails while successors do, and `connection_limits` may hold it up. | [J1001](../bugs/bug-j1001-drain-with-no-successor.md), [J1045](../bugs/bug-j1045-drain-waits-for-its-own-permits.md), [J1724](../bugs/bug-j1724-drain-waits-for-an-optional-host.md) | The last two are open |
| operations | A node does not start beside one of 0.2. | [U5](../bugs/bug-u5-permits-after-going-back.md) | Closed by that refusal |
| recovery | After a reboot, a lone voter needs every member. | [K73](../bugs/bug-k73-lone-voter-waits-for-half.md) | The cost of its fix |
| recovery | A backup needs its mark on every node, which lasts 12 hours. | [K5](../bugs/bug-k5-backup-lacks-a-snapshot.md) | The cost of its fix |
| recovery | Replaced catalogs and their snapshots outlast `delete` and a new join token. | [U8](../bugs/bug-u8-recovery-deleted-what-was-readable.md) | No flag deletes a catalog |
| recovery | A backup that is tried must have no route to live nodes. | [J1840](../bugs/bug-j1840-restore-drill-answers-live-buyers.md) | What its fix left |
| rehearsing | An order that is charged after its answer must keep the request's id or the header. | [J1120](../bugs/bug-j1120-trace-after-answer.md) | Open |
| releasing | A release waits up to 40 s for the copies of the one before. A renewal's old clones have no limit. | [J161](../bugs/bug-j161-slow-releases-refuse-buyers.md), [K24](../bugs/bug-k24-renewal-stops-clones-on-a-slow-link.md) | The cost of the fixes |
| servers | The agent for Python's finalizers needs 3.8, and certain folders or commands. | [K71](../bugs/bug-k71-finalizer-swallows-sigterm.md) | Open |
| servers | A process beside the server may have only half of `grace`. | [Z3](../bugs/bug-z3-children-under-a-start-script.md), [J1302](../bugs/bug-j1302-worker-beside-a-server-gets-no-sigterm.md) | The cost of the fixes |
| servers | Under a launcher or some scripts, SIGTERM comes up to half of `grace` late. | [J1826](../bugs/bug-j1826-no-sigterm-under-a-launcher-and-a-trap.md) | The cost of its fix |
| servers | Only five proxies are known by name, for hooks. | [J1590](../bugs/bug-j1590-hooks-behind-an-unknown-proxy.md) | Open |
| servers | An answer with no length hides a handler that gives up, and before Linux 6.15 a kill. | [K4](../bugs/bug-k4-half-an-answer-of-a-killed-worker.md) | Open |
| servers | A server that ignores `Connection: close` must read a body before it answers. | [K47](../bugs/bug-k47-a-request-hidden-in-a-body.md) | The cost of its fix |
| servers | A revision whose new secret fails returns to the former value. | [J1321](../bugs/bug-j1321-rollback-after-a-failed-rotation.md) | The function would be down |
| streams | Streams get no grace if a `min`, a window or a stopping instance's call needs the room. | [J1360](../bugs/bug-j1360-streams-keep-a-windows-room.md), [J1802](../bugs/bug-j1802-callers-scale-in-cuts-an-equals-stream.md) | Two promises conflict |
| streams | With no right to spare, a release gives streams 30 s at most. | [Z9](../bugs/bug-z9-streams-hold-up-a-release.md), [J1507](../bugs/bug-j1507-release-cuts-new-streams-at-once.md) | The limit of 40 s |
| streams | After its answer, a server must read on within each `timeout`. Node.js must check `rstCode`. | [J1342](../bugs/bug-j1342-a-refused-upload-kept-its-place.md), [J1521](../bugs/bug-j1521-an-abandoned-upload-crashes-node.md) | The cost of the fixes |
| streams | Some requests with trailers get 400. | [R10](../bugs/bug-r10-trailers-dropped-with-h2c.md), [J1890](../bugs/bug-j1890-a-direct-request-drops-trailers.md) | They had been dropped |
| threat-model | The metrics port can be reached through a proxy or a new address. | [K42](../bugs/bug-k42-function-reads-the-metrics-port.md) | What its fix left |
| threat-model | A part of a secret of under 12 bytes may be logged. | [K49](../bugs/bug-k49-rollback-clones-a-replaced-secret.md) | Shorter blots would spell it out |
