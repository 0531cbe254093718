# Cloning unmodified servers with CRIU

Test bed: one 32-core VM, shared with other work, with modelled links. CRIU 3.17, Linux 7.3, Node.js 20. Nothing here
was measured across real machines; [performance-first-fleets.md](../measurements/performance-first-fleets.md#an-unmodified-server) has one clone in each mode there.

## One way to restore

A snapshot's memory is the server's private anonymous pages. Its code is a tar file of the function's folder and the
rest of the checkpoint. Every clone is restored with `--lazy-pages`, and the node is the daemon, so chunks, links and
slots did not change. A full fork is one whose image is whole before it starts. CRIU's eager restore was not built: an
earlier trial had it take 320-500 ms for each clone, against 20-45 ms.

CRIU runs inside the clone's namespaces, under a warden that is their first process. So it saves no mounts and no
network, and one kill ends everything. The warden also gives the checker what it expects: a process in the node's group
that maps the image's name, and that outlives the server.

`BenchmarkStart`, ms to a first answer from a whole image, mean of 3, at a load average of about 40:

| | cold | a node's first clone | later ones |
|---|---|---|---|
| checkout-node, 600 MB | 7,592 | 128 | 80 |
| seats-python | 457 | 116 | 114 |
| seats-java | 753 | 151 | 109 |
| seats-go | 375 | 49 | 39 |

Inside a site, from the planner's decision to a lazy clone's first answer, the checkout took 265, 300, 337, 365 and
450 ms, the last four all at once. Its cold start in those runs was 7.4-7.7 s, which is 16 to 29 times as long. The
small examples start too quickly to gain tenfold. In the middle of a spike lazy clones took 0.3-1.5 s.

## Who holds the userfaultfd

CRIU closes the clone's own descriptor, and when the last one goes, missing pages read as zeros. A second holder, such
as the warden, only moves the problem: a process closes its files before its children are killed, and one signal can hit
both. So the descriptor waits in a socket that the clone holds. With that taken out, `TestCloneNeverReadsZeros` saw
zeros in 1 of 5 kills of the node, 1 of 5 of node and warden together, and 5 of 5 when the node's death was drawn out.

## Random numbers

- Go's `crypto/rand` looked safe, but two clones made the same first order id. It uses the vDSO's `getrandom`, whose
  state lies in pages marked wipe-on-fork, and CRIU copies them. Such pages are now left out of every snapshot.
- Node.js has no way to reseed OpenSSL. Wrapping `crypto.randomBytes` would have left TLS keys repeating, so the hook is
  a small addon that calls `RAND_seed`.

## onsale-16 needs a quiet machine

The 600 MB checkout in Node.js, one run a row. The machine has 320 core-seconds in the scored window, and "other" is
what unrelated work took of them. Every run kept every promise and gave no wrong answer. The planner was changing
between the runs too.

| Clones' memory | lost | core-seconds: nodes | instances | other |
|---|---|---|---|---|
| copied, 64 KiB a fault | 95.4% | 165 | 31 | 84 |
| copied, 4 KiB a fault | 46.6% | 139 | 76 | 39 |
| shared | 28.4% | 114 | 95 | 40 |
| shared, heap in one piece; reserves not ready | 20.3% | 111 | 82 | 34 |
| the same, as shipped, reserves ready | 3.0% | 52 | 112 | 80 |
| again; the generator fell 35 ms behind | 40.6% | 52 | 76 | 165 |
| again | 65.7% | 51 | 51 | 204 |
| again | 25.1% | 42 | 97 | 151 |
| **on a quiet machine, commit 58612c2** | **0.022%** | 68 | 90 | 8 |

At c3e44c8, on a quiet machine, three seeds lost 0.012%, none and 0.009%.

`orphans-16`, with the fourth row's build, kept every promise: 6 orphans, all rescued, and 18.7% lost.

**Copying cannot work here.** A request reads 22 offers all over the heap, so 64 clones want 40 GB within seconds, and
this VM gave out memory that it had not touched lately at about 270 MB/s in all. The scenario's 4 GB nodes also hold only
four such clones each, so 64 must do the work of 54. Pages are now copied singly, and by chunks only in a scan.

**Sharing** maps the heap privately from the node's image. Done plainly that is unsafe, because `MADV_DONTNEED` brings
the file's old bytes back, which corrupts Go's heap. So the mappings are registered for minor faults too. The pager
hears of each removal and answers later faults there with zeros, and lets other pages in with `UFFDIO_CONTINUE`. It is
not the default, since `mremap` and `MADV_FREE` still tell the difference.

V8 scatters its heap over 2,500 mappings. Preloading a few lines that drop its address hints left 140, cut a clone's page
tables from 20 MB to 1.5 MB, and its first 300 requests from 7.9-9.0 ms each to 6.0 (3.8 ms later on). A clone then has
20 MB of its own after 900 requests.

**What is left is the processor.** In the 3.0% run nodes and instances took 164 core-seconds, about 1.1 ms a request,
of which Node.js took 0.75. Loss rose with the other work, which shows how little is to spare. A clone also takes
80-130 ms to start, and about 1 s when dozens do, against 4-11 ms for WebAssembly. That run is flattered, too: its
first clones were slow, so the planner had 45 instances and 9 images up before the spike. It overshot so in three
of the last four runs, once to 83 instances for 800 requests a second. Only the last run had the machine
to itself. It began the spike with 4 images and 9 instances, and cost 1.61.

A wrong guess: V8's compiler took 11% of the machine during the spike, so more warming should help. A clone's first
2,400 requests took 1.03 s of CPU after 2,000 samples, 1.02 s after 20,000, 1.02 s with `--no-opt` and 0.93 s with a
lower `--interrupt-budget`.

## Limits without cgroups

A cgroup for each clone would need a delegated tree, in two versions, and would be left behind by a killed node. The
warden instead adds up its processes five times a second, with `RLIMIT_DATA` as a backstop. That is softer, and
[cgroups came later](container-wall.md).

This machine withholds `CAP_SYS_RESOURCE`, so CRIU may not read the limits of a server that runs as another user. The
shim first did without: the checkpoint got the limits that the warden set, and lost any that the server changed. It now
[reads them from `/proc`](restored-state.md).

## Anybody could end an instance

Any failed request used to end its instance, as it does under WebAssembly. We sent 25 odd requests to each of the five examples.
Two ended the Node.js server's instance, and with it whatever else it had in hand. Node.js hangs up on `CONNECT`. It also closes,
without notice, a connection on which it has refused a request that it could not parse, and the next request was lost on that.

Refusing `CONNECT` would have mended one case of a kind. Instead the node asks a server that has hung up for its `ready` path, and ends it only
if that fails too. A connection was not used again after a status such as 400, and [now never is](server-connections.md).

## Half an answer, with status 200

An outside check killed instances of a server that states no length. In 7 of 64 kills a buyer got 200 and part of a body: **a wrong
answer.** The node had taken the end of the connection for the end of the body.

Refusing such answers would shut out simple HTTP/1.0 servers. Looking at the process in `/proc` is cheap, but sees nothing when a server dies under a
wrapper that outlives it. So the node asks the server for its `ready` path, and any answer shows that it outlived the body
(`TestHalfAnAnswerOfADyingServerIsNotPassedOn`).

At first that question had only the time that the request had left, and a second reader made it kill a healthy server with one thread, which was
busy with its next request. We then reasoned that a dead server's socket refuses at once, and took half a second's silence for life.
**That let half an answer through again:** a third reader had Python exit slowly, with its socket open. Now only an answer is proof. Silence costs the
request a 502, and leaves the instance alone.

## One snapshot in some hundreds was not lazy

A test once found that a lazy Java clone needed every chunk. We blamed its collector, but a full collection left some 5% untouched.
Then we blamed a server that died after its checkpoint, and guarded against that; the guard never fired. The saved checkpoint of a third
failure showed that CRIU had marked no page as lazy, and that the main thread's stack pointer lay exactly on a page boundary.

It cost more than laziness. We wipe the areas that a process keeps from its children, such as the vDSO's random state, only among lazy
pages. Such a snapshot would have given them to every clone; we did not see that happen. A deploy now warms the server up again, and
fails after four tries. In 550 deploys it did so twice, and none failed. Two tests force the case, with a thread parked on a page boundary.
