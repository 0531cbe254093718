# Decisions

Each page has a problem, the options with their measured numbers, and the wrong guesses. A decision that no longer holds is
marked as superseded.

## The design

Read these first, in this order.

- [replicas-by-default](replicas-by-default.md): why cloning must be asked for, and why the guessing went
- [replicas](replicas.md): a server that starts itself, inside the same wall as a clone
- [clone-contract-go](clone-contract-go.md), [clone-contract-servers](clone-contract-servers.md) and [clone-contract-generators](clone-contract-generators.md): the contract for clones, and what became of each known issue
- [renewal](renewal.md): replacing a snapshot before it is `max_age` old
- [runtime](runtime.md): WebAssembly on wasmtime, one process for each instance
- [tree](tree.md): the shape of the fork tree, so that no link carries an image twice or waits for a whole one
- [pulling](pulling.md): chunks are asked of several parents, so that no copy waits for a slow edge
- [spares](spares.md): a copy that is slower than its node turns to further sources, and holders begin apart
- [scaling-signal](scaling-signal.md): what to scale on, when seconds are too slow and milliseconds are noise
- [open-requests](open-requests.md): sizing by the requests that have not ended yet
- [slow-starts](slow-starts.md): planning for replicas, whose starts take seconds
- [lulls](lulls.md): instances stay between waves, while nobody else wants their room or rights
- [service-shifts](service-shifts.md): following requests that suddenly take longer
- [saturation](saturation.md): a function whose answers have stopped growing gets no more requests at once
- [failing-instances](failing-instances.md): which instances are spared requests or replaced, when a cause may be shared
- [spaced-requests](spaced-requests.md): requests reach a server apart, so that its pool takes few of the permits
- [quota](quota.md): rights that nodes hold, so that they fork without asking and never pass the quota
- [fork-mode](fork-mode.md): a lazy fork is a full fork plus one link, and when that link is worth it
- [standby](standby.md): which images idle memory holds, and how they get there
- [prediction](prediction.md): heat as a prediction from measured speeds, and each rule taken out in turn; before it, [a weighted score](heat.md)
- [routing](routing.md): where a request goes when its own node is full
- [weights](weights.md): a node that waits for processors asks its balancer for fewer buyers
- [one-deadline](one-deadline.md): how long a request or a call may wait under overload, and priority at a shared callee
- [link-lag](link-lag.md): sending less over a slow link, and dropping what has expired on the way
- [waking-a-chain](waking-a-chain.md): starting a quiet chain all at once, and why that is not enough
- [cheap-calls](cheap-calls.md): a call in memory, with HTTP and without, and what an instance with a queue gets done
- [fewer-hops](fewer-hops.md): why full nodes passed their buyers round, and clones that lived for 200 ms
- [near-calls](near-calls.md): gathering a chain of calls on few nodes
- [calls-between-queues](calls-between-queues.md): where a chain's time goes, and why a call leaves a full node
- [scheduler](scheduler.md): running Go's scheduler in a clone, and telling unfinished work from background loops. **Partly superseded** by clone-contract-go: loops are no longer judged, and no timer fires early
- [old-generation](old-generation.md): every Go instance collects garbage, and a clone leaves the snapshot's heap alone
- [garbage](garbage.md): a clone never collects, and is reborn instead. **Superseded** by old-generation
- [chunks](chunks.md): their size, codec, hash and proofs

## Keeping the promises

- [publishing](publishing.md): two stored copies, and their repair
- [catalog-histories](catalog-histories.md): only a descendant replaces a catalog
- [evidence-for-unwatched-starts](evidence-for-unwatched-starts.md): when a renewal may be published
- [outgoing-snapshots](outgoing-snapshots.md): one list of what may still run
- [order-of-a-stop](order-of-a-stop.md): callers end before their callees
- [whose-call](whose-call.md): which request a call's time and mark come from
- [two-halves-of-an-exchange](two-halves-of-an-exchange.md): each half of a request ends once
- [typed-claims](typed-claims.md): room goes by the reason for a need
- [lasting-claims](lasting-claims.md): a bunch of requests takes no room from another function
- [tight-quotas-in-the-claims-test](tight-quotas-in-the-claims-test.md): how the seeded test of claims runs short of rights
- [overdue-starts](overdue-starts.md): a start that hangs is not capacity
- [orphans](orphans.md): when to leave a parent, and when to give up
- [etcd-recovery](etcd-recovery.md): a voter never trusts its own disk
- [fencing](fencing.md): taking a dead node's rights with no clock, and a model of the ledger
- [restarts](restarts.md): catching up from other nodes while etcd is down
- [small-findings](small-findings.md): what became of a review's small findings, and limits that no fix can lift
- [holds](holds.md): keeping a held total through changes of planner
- [splits](splits.md): one lead whichever nodes die, and whichever links are cut
- [client-memory](client-memory.md): one budget for what clients hold, and how a hang-up is seen
- [crowds](crowds.md): an allowance for connections, turns for handshakes, and sessions that resume anywhere
- [one-http2](one-http2.md): the gateway's own server for HTTP/2, on the framer of x/net
- [mixed-versions](mixed-versions.md): what a node of 0.1 can and cannot do beside a newer one. **Superseded** by versions
- [versions](versions.md): protocols name their versions, and a node that is too old is kept out
- [affinity](affinity.md): a buyer keeps an instance or a revision, and why a scale-in that only prefers the unbound lost three carts in ten
- [buyers-who-queue](buyers-who-queue.md): how a sale with a waiting room is scored, and what crossing it with the other features found
- [waiting-room](waiting-room.md): a queue of any length in a few numbers, which needs no figure for the capacity
- [fair-admission](fair-admission.md): sharing instances between clients, so that bots cannot take the sale
- [large-bodies](large-bodies.md): a full connection must not fail every call on it
- [draining](draining.md): others start before a node stops
- [kubernetes](kubernetes.md): a chart, the least privileges, and nodes that leave for good
- [deleting](deleting.md): removing a function without breaking its quota
- [archives](archives.md): a backup in one command, that locks nothing
- [identity](identity.md): mutual TLS from one token, with no issuer

## What measuring changed

- [surges](surges.md): copying on the first sign of a spike, before its size is known
- [working-set](working-set.md): sending first what requests read, and when a lazy clone pays
- [lazy-servers](lazy-servers.md): what a server's lazy clone waits for, and gathering a collector's lone pages
- [touched-memory](touched-memory.md): a reserve of touched memory for the next image
- [fresh-machines](fresh-machines.md): why Java lost on a machine's first run, and touched memory for new clones
- [overwriting](overwriting.md): one image in another's memory, and why the disk was no second tier. **Superseded** in that by [disk-cache](disk-cache.md)
- [small-machines](small-machines.md): copying is short of CPU there, not of bandwidth
- [stalls](stalls.md): busy parents that looked dead
- [swamped-holders](swamped-holders.md): a burst that never ended, and a slow start for forwarding
- [uneven-nodes](uneven-nodes.md): moving rights at a full quota
- [next-request](next-request.md): handing an instance its next request early
- [several-followers](several-followers.md): handing it several, and why the scheduler is left alone
- [request-path](request-path.md): most of a request's cost was waking threads
- [one-processor](one-processor.md): a request, a hop and a refusal beside nginx, and large bodies beside HAProxy
- [cheap-refusals](cheap-refusals.md): an only holder refuses on evidence, and a flood is refused at the door
- [cheap-browsers](cheap-browsers.md): the lab's browsers in its own loop, and where a node's time for one goes
- [waves](waves.md): nodes that share cores take turns to copy, which is what 0.1 did better
- [rollout](rollout.md): a release under load
- [refusals](refusals.md): requests refused with time to spare

## Real checkouts

- [kept-connections](kept-connections.md): using a server's connection again, only where its answer proves whose it is
- [receipts](receipts.md): using it again by default, once the handler can no longer reach the socket
- [keeping-compiled-code](keeping-compiled-code.md): a warm-up that rehearses what a clone will meet
- [short-warm-ups](short-warm-ups.md): hurrying the parent's compiler, so that a deploy takes seconds
- [default-concurrency](default-concurrency.md): counting the requests that a server overlaps, and why not a constant
- [cheap-starts](cheap-starts.md): mapping by the kernel, and frozen spares
- [start-cost](start-cost.md): where a start's processor time goes, and what could be taken out
- [go-lanes](go-lanes.md): several requests in one Go instance
- [go-jumps](go-jumps.md): a request's CPU, beside nginx and native Go
- [outbound-connections](outbound-connections.md): connections follow the calls that are open
- [cores](cores.md): starting no instance that cannot add answers
- [starved-fleet](starved-fleet.md): planners that back off, so that a starved fleet comes to rest
- [payments-and-reprices](payments-and-reprices.md): measuring checkouts that pay, and prices that change

## Fewer bytes, from nearer

- [patches](patches.md): a chunk travels once, and a moved heap travels as deltas
- [fresh-memory](fresh-memory.md): a reprice on virtual machines waits for new pages
- [standby-relays](standby-relays.md): a standby copy passes its chunks on while it arrives
- [notice-of-a-release](notice-of-a-release.md): memory is made during the warm-up, and both copies are stored at once
- [quick-successors](quick-successors.md): a release reuses its base's compressed chunks, and on few cores leaves the rest plain
- [standby-at-full-speed](standby-at-full-speed.md): an idle fleet fills unpaced, a ramp loads nothing to gather a chain, and renewals keep off a peak
- [ready-through-a-release](ready-through-a-release.md): standby images stay usable until their successors are whole
- [disk-cache](disk-cache.md): images on the nodes' disks
- [hot-chunks](hot-chunks.md): only a server's hot chunks in memory, which did not win
- [cheap-copies](cheap-copies.md): what a copy costs, pass by pass
- [round-trips](round-trips.md): slow start and handshakes in a burst

## The whole shop

- [node-rules](node-rules.md): the node's and the pool's rules, written once for the product and the simulator
- [idle-functions](idle-functions.md): reporting, planning and probing only what is active or has changed
- [planning-messages](planning-messages.md): sending differences, a few peers, and fewer messages
- [planning-tempo](planning-tempo.md): periods that keep a planner to a share of a core
- [large-sites](large-sites.md): a start without all dialling all, and reads of the whole fleet
- [priority](priority.md): one pass that allots room, memory and cores
- [calls](calls.md): what a call carries, and how the node knows whose it is
- [samples-whose-calls-fail](samples-whose-calls-fail.md): a callee that is out of reach for a moment fails no deploy
- [fan-out](fan-out.md): scaling and routing a chain of calls
- [lost-site](lost-site.md): keeping rights and instances where they survive
- [handing-over](handing-over.md): the busiest site gives up rights before it is lost
- [shop-placement](shop-placement.md): where a shop's images and clones go
- [crowded-nodes](crowded-nodes.md): what a node costs on a crowded machine

## Streams

- [streams-at-the-edge](streams-at-the-edge.md): from the client to the pool, and HTTP/2
- [streams-to-the-program](streams-to-the-program.md): one exchange type, and when an answer counts as whole
- [streams-and-lanes](streams-and-lanes.md): what `concurrency` means for streams
- [own-server-and-mesh](own-server-and-mesh.md): our HTTP/1 server and our mesh, each against the library

## Rehearsing and operating

- [rehearsals](rehearsals.md): a user's own sale, and what ran out first
- [reports](reports.md): why real buyers were lost, and the id on one's error
- [set](set.md): changing a quota with no revision
- [instances-own-metrics](instances-own-metrics.md): applications' metrics, and direct requests
- [whole-lines](whole-lines.md): logs at a sale's rate
- [dashboard-history](dashboard-history.md): fifteen minutes in little memory
- [named-tokens](named-tokens.md): roles, limits and revocation
- [audit-log](audit-log.md): an entry for each change

## Beyond the main job

- [revisions](revisions.md): splits, rollbacks and known on-sales
- [canary](canary.md): a small share at a full quota, and true counts during a release
- [commands](commands.md): a late command cannot undo a later one
- [readiness](readiness.md): how many instances in how many seconds, and how far off that is
- [refresh](refresh.md): changing prices without moving the heap
- [server-refresh](server-refresh.md): new data for a server, by restoring its parent and not by a new start
- [process-runtime](process-runtime.md): cloning unmodified servers with CRIU
- [memory-order](memory-order.md): a clone's memory, whatever order the kernel reports in
- [fast-clones](fast-clones.md): a server's clones share memory, and are warm, with no tuning
- [restored-state](restored-state.md): what CRIU needs, what it loses, and what a clone could hide
- [server-connections](server-connections.md): one connection for each request, and a relay that does not answer for the host. **Superseded** in part by [kept-connections](kept-connections.md)
- [server-time](server-time.md): a cloned server catches up before it serves, and finishes before it ends. **Partly superseded** by clone-contract-servers: the node no longer reads calls to tell whether a reload failed
- [file-identity](file-identity.md): device numbers, locks, links and listings in a clone
- [images](images.md): a container image's files inside its snapshot
- [random-numbers](random-numbers.md): clones of a server draw their own, with no hook. **Partly superseded** by clone-contract-generators: seeds are no longer compared, and other runtimes are refused
- [hooks-and-workers](hooks-and-workers.md): a hook reaches every process that answers requests
- [examples-in-the-program](examples-in-the-program.md): the commands work away from the repository
- [pools](pools.md): database connections belong to the node
- [sessions-behind-a-pooler](sessions-behind-a-pooler.md): a loan keeps its session, and undoes only its own changes
- [repeating-ids](repeating-ids.md): telling a cloned generator from values that are rightly equal
- [bounds](bounds.md): what one function could take from its node, and what stops it now
- [sessions](sessions.md): pgx runs in the guest, on clean sessions that the node lends
- [secrets](secrets.md): asked for at each use, and never before a snapshot
- [server-secrets](server-secrets.md): files, variables and rotations for a cloned server, and encryption at rest
- [container-wall](container-wall.md): cgroups, Docker's seccomp profile, and a user for each function
- [connection-limits](connection-limits.md): permits in etcd, and DNS for wildcards

## How we know

- [test-suite](test-suite.md): a process and cores for each test, and compiled code that outlives a restart
- [checker](checker.md): judging the promises without trusting the nodes
- [secret-files](secret-files.md): which files stop a deploy, and what `.gitignore` is a sign of
- [hung-handler-alone](hung-handler-alone.md): a hung Go handler is held, so that a program with no locks keeps its instance
- [starts-during-an-outage](starts-during-an-outage.md): a replica that may lack its data is refused on proof, or replaced when its host is back
- [simulator](simulator.md): what it models, and how far it is off
- [simulated-shop](simulated-shop.md): 800 nodes and sixteen functions in ten minutes
- [scoring-calls](scoring-calls.md): judging a called function through its callers
- [rivals](rivals.md): giving each its best honest shot
- [link-model](link-model.md): a network for one machine
- [load-generator](load-generator.md): load that costs little and is never sent twice
- [leaving-a-site](leaving-a-site.md): how a lost site's generators flooded their own link
