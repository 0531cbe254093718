# New data for a server, without a new start

**Problem.** `forktree snapshot` of a server, and each renewal, started it and warmed it up again. That took 107 s for a Next.js shop, and 16 to 18 s
for the checkouts. Two starts share no chunk, so the result travelled as 20 to 25 MB of [deltas](patches.md).

**Roofline.** The hook's own work, and three passes over the memory: to restore it, to save it and to hash it. For 700 MB that is about 1.5 s.

## Restore a clone, or the parent?

A clone cannot be checkpointed again as it is. Its heap is a private mapping of the image, so CRIU would copy what it had written into every
clone, and name the rest as a file. It runs under the pager's seccomp filter, which CRIU cannot suspend or save. Its holes are bridged, and would stay as zeros,
up to an eighth more with each refresh. And its agents have decided, once and for all, that they are in a clone.

A parent that is kept running was [weighed before](patches.md#a-second-checkpoint-of-a-parent-that-is-kept-running-not-built): it holds a whole heap outside the quota, runs its timers, and dies with its node.

So **the parent itself is restored.** A snapshot now keeps each process's two images as CRIU wrote them, a few KB. From those and the memory the node writes CRIU's file
of pages again, and restores with no pager, and with `$FORKTREE_WARMUP` in place. After the hook the deploy's own code runs: samples, `before_checkpoint`, the
end of connections, the checkpoint and the trial clones. No check is written twice, and the result has the same form as a deploy's.

## What had to be minded

| | |
|---|---|
| Generators | Wiped pages stay wiped, so two refreshes of one base draw different numbers from the standard generators. Python, Ruby, Perl and C ask the warm-up's file. Java's agent now does so at each new generation. Node.js reads a word in its wiped page, which the node puts back. A library's stock of ids goes on from the parent's, and is renewed only in clones |
| `after_clone` | It is not sent, since what it begins would be in the snapshot. `org.crac`'s callbacks do run, since they may have stopped the web server |
| Overdue timers | They run before the hook. A call to a host outside `warmup_hosts` is held back, and fails the refresh |
| Secrets | The server has its start's values. A replaced one means a fresh start, so a function with start secrets takes no input |
| Workers | A supervisor could fork a worker from the old data at any time. The deploy refuses the hook unless one process listens |
| Input | No replica or fresh start is made of a snapshot that has had any, and a clone stops if the process that had it ends. Such a snapshot has format 4, which earlier nodes refuse |
| Growth | Past a quarter more pages than the last start had, and 32 MB, the server is started afresh. With input it cannot be, and the command warns |
| Renewals | They use the hook, and fall back to a fresh start if it fails, if its calls went worse than the start's, or if the snapshot is already past its age |

**A wrong guess, which a test caught.** We took the restored parent to have the first one's mappings. CRIU 3.17 forgets `MADV_WIPEONFORK`, so the second checkpoint wiped
nothing, and every clone drew the same numbers in Node.js, Java and Python. The deploy's comparison of ids would have seen that only in a sample that shows one. The node now
gives that advice again. **Clones had lost it too, all along:** a clone's forks inherited the random state that glibc from 2.41 and BoringSSL keep there, so two workers that it forked could draw alike. That is
mended in the same way, for snapshots from now on; we showed the inherited page, and no repeated number.

The restored parent also has a time namespace of its own, so its clocks' image is renamed to read like the first.

## Figures

Two nodes on ten cores of a 32-core machine whose others were busy. The checkouts have 600 MB, and each refresh changes 1% of the prices, through `--input`.

| | The deploy, from its start | Refreshes 1 to 4, s | Their patches, MB | On the wire, MB |
|---|---|---|---|---|
| Node.js checkout | 16.2 s | 7.7, 7.5, 7.4, 7.2 | 7.2, 5.3, 5.1, 4.5 | 437 each time |
| Java checkout | 18.2 s | 14.3, 12.8, 8.7, 8.8 | 5.2, 3.0, 2.6, 1.6 | 454 to 452 |

Of Node.js's 7.4 s, the restore takes 1.2, the samples 0.7, the checkpoint 2.2, the trial clones 1.0 and the two stored copies 2.0.
Java's first two compiled again, and so waited 4 s for the JVM to [tidy up](start-cost.md#a-second-look).

The container images of `test/images`, each deployed with and without a hook that changes nothing, and `forktree snapshot` of the two in turn:

| | A fresh start, s | Its patch, MB | A refresh, s | Its patch, MB |
|---|---|---|---|---|
| Next.js | 5.3, 4.8, 4.2 | 12.4, 12.5, 12.5 | 3.5, 3.9, 3.1 | 7.9, 7.4, 7.0 |
| Tomcat | 9.3, 10.4, 10.1 | 20.5, 24.3, 19.8 | 6.6, 5.9, 6.7 | 6.4, 6.1, 4.4 |

**The 107 s were already gone** for this Next.js, which loads no data: [short warm-ups](short-warm-ups.md) removed them. A refresh saves what start-up takes, so it gains most where that
loads much. Next.js grew by 2 MB on the wire with each refresh, and so would be started afresh after some twenty.

The lab's `publish` still deploys with new settings, in Go too, since a scenario's new data is whole records and not prices.
