# A checker that does not trust the system

A node that breaks a promise cannot be relied on to say so. `internal/lab/check` therefore looks for itself wherever it
can. Figures are from one 32-core VM, shared with other work.

| Promise | Evidence | Excused |
|---|---|---|
| `published_twice` | the files in the data folders, when a snapshot's id first shows anywhere and at the end; deploys and reads through porcupine | a disk that a fault damaged, until the end; one site, if no other was healthy |
| `one_snapshot` | each answer's data versions, headers, order id and the oracle's word; each instance's memory map, which names its code's snapshot and shows whether another snapshot's instance shares its memory; a sample of that memory's bytes, against the stored copies | nothing |
| `one_response` | each response, or the lack of one; executions against requests that may have run | an entry node killed or paused while the request was open |
| `scale_out_ends` | the client's clock, the nodes' events, and processes seen for each "ready" | an automatic one whose node was killed or frozen |
| `quota` | the process list, every 15 ms | nothing |
| `link_slots` | the link model's count of connections, and the nodes' own peaks | nothing |

## Counting processes soundly

A scan of `/proc` is not atomic: it can meet one process just before it dies and its successor just after it starts. So
each process gets an interval in which it was certainly an instance, from after its map showed a snapshot to before the
last poll that found it alive, and only overlaps of those count. That is the order most favourable to the system, so one
sweep decides what a linearizability check of a bounded counter would, without the search. A property test holds the
sweep to porcupine's verdict on random histories.

- Between fork and exec, a node's child shows the node's own map, images included. The kernel's flag for that state is
  read before the map.
- A blank process must be looked at again and again, but reading a map is dear and takes the process's lock. Its CPU
  clock is read instead: if that has not moved, it has mapped nothing.
- One `poll` over pidfds tells the living from zombies. A stopped process is alive.

A scan of 100 instances and 100 blank processes takes 0.48 ms, about 3% of a core.

On 100 machines the harness took 7% of a core on each, and a profile put half of that in listing `/proc`. It is now listed
twice a second. The scans between, still every 15 ms, ask only after the ids that the kernel has lately given out. In a
rehearsal of two nodes at 2,250 requests/s, three runs each in turn, the harness went from 7-11% of a core a node to 3-4%.

## Verifying copies without disturbing the run

Each stored file is opened when it appears and verified at the end, even if it was deleted meanwhile. The inode's change
time dates it, so it does not matter when the scan or the client's record came by. That stamp is by the wall
clock, so it is read by the clock's setting at either scan, and must fall between the two (`filetime.go`). A file that was written to after it
got its name does not count.

## Millions of requests

Each attempt is checked alone and then only summed. Ids go to a temporary file in 256 buckets, and repeats are found one
bucket at a time. Five million attempts took 5.7 s and 45 MB of heap.

## Two checks from outside

The checker shares its authors' blind spots, so a second recorder was written from the documents. It drives nine nodes
through the command line and HTTP, and has its own oracle, its own count of processes, and a guest that reports each of
its runs to a witness. It shares only the link model, whose count of lazy links it trusts. It is not in this repository.

| Check | Requests | Faults | Promises broken |
|---|---|---|---|
| First: kills, spoilt disks, freezes, cuts and slow links, during deploys, rollbacks and scale-outs | 760,350 | 236 | 0 |
| Second, on later code: the same, with 75 drains, and two runs of four on the process runtime | 854,997 | 360 | 0 |

The first found request smuggling: the gateway ran a second request hidden behind `Transfer-Encoding: identity`, or behind
headers that ended in a bare LF. Commit b8f7bb3 fixed both.

In the second, a drain excused nothing, and while drains were the only fault all 29,033 requests got a 200. It also
found a gap in this checker: a rollback, recorded as one more deploy, excused a node for going back at any time in the
run. It now excuses only later reads. Neither check covered loss of power, clock jumps or partitions in the kernel.

## What it cannot see

- An excess over the quota that lasts less than two scans, or a process that lives for less than one, may be missed.
- It sees files, not whether they were synced. Only a real power loss shows that.
- Chunks are verified with the `snapshot` package's own code. The oracle is what would catch a fault shared by both.
- Executions and automatic scale-outs are the nodes' own claims. So are link peaks where there is no link model, and the
  model counts only connections that the dialer marks as lazy.
- Between machines, repeated ids are sought in a one-in-256 sample, and clocks agree only as well as they were measured.
  A run in which a machine could not measure its own is invalid. Setting a clock can still misdate a quarter second of
  a node's events.
- The quota is taken to be constant for the whole run.

## Four checks that were unsound

Each was replaced, and then shown to fail with a planted bug.

| Check | What was wrong | Now | Fails when |
|---|---|---|---|
| `requireColdStarts` | It passed with no event | It needs one cold start | cold starts take half the time; the event file is empty |
| The end of `TestPublishMidSpikeAtAFullQuota` | Its load stopped at once, and might all be refused | It needs 80 answers | one answer in eight names the older snapshot; all are refused |
| `one_response`, after a late start | The generator counted its patience from when a request was due, so it gave up on a backlog 0.2 s after sending it | Patience runs from the sending. A fleet's generator sends nothing that the nodes would not outlast, and scores it as lost | the node is silent (`TestALateGeneratorBlamesOnlyASilentNode`) |
| The overload test | 90% of a capacity that a slow machine does not have | Times are read from the answers of one always-busy instance of another function | refusals come late (1.3 s); instances idle 40 ms under overload (83%); requests are kept (240 MB) |

With every process stopped for 0.5 s after each second, the old overload test had 72.5% and failed, and the new one 93.1%. A delay
that slows both functions alike escapes it: 40 ms after every request passed. So it has a twin with the old, absolute limits
on a simulated clock, which failed at 84%. The twin has no real runtime, and 40 ms added there passed both. So the real test
also needs one lone request at 90% of full speed, which failed at 242 ms.
