# The known issues' advice, tried

Each [known issue](../../docs/known-issues.md) ends with a way to avoid it. That was applied to the program of its expected failure, and run once at about 01da9b9.
These experiments were not kept as tests.

## Advice that was corrected

| Issue | What was run | Outcome |
|---|---|---|
| J140 | The worker starts in `after_clone`, under TLS and with a `GET` | Each job is done once, if SIGTERM waits for it. If not, the deploy's three trial clones each take a real job and drop it, with no warning |
| J60 | `dirty_budget_mb: 200`; or `sdk.OnFlush` | The first keeps the buffer. The hook sends it after a request of 100 MB, and after one that sleeps past `timeout`. It does not run after one that spins past `timeout` or passes `memory_limit_mb` |
| J101 | Three voters, some put back on old copies | With one or two the newer release stays. With all three the withdrawn one is back |
| J142, J391, J62 | Only read | "A program of its own" could mean a second process or function, which is cloned too. It now says "outside forktree" |

## Advice that works

| Issue | What was run | Outcome |
|---|---|---|
| J70, J71 | The id or the seed is made in the hook; or ids come from the kernel | Two clones differ |
| J400 | The generator is made from the kept seed | It replays |
| J141 | The hook opens the connection | Its first use succeeds |
| J390 | The hook reloads too | A clone whose reload was cut has the new price |
| J61 | `sdk.AfterClone` reloads too | The new price is quoted and paid |
| J112 | The seed comes before the first call | Two clones agree |
| J381 | Three loops that compare the clock with a deadline | No call is early. What still waits at a stop is not sent, so it needs `sdk.OnFlush` |
| J191 | `time.Until` | The sleep lasts |
| J151 | A new deploy | `/dev/shm` is not `/tmp`. Inode numbers were not looked at |
| J200 | `Content-Length` | Half an answer is an error |
| J340 | `share_memory: false` | 5 of 60 clones are killed, against 19 of 60 |
| J264 | Another number, or no `User` (`TestMachinesOtherUsersReadNoSecretOfAnImage`) | The secret cannot be read |
| J454, J476, J382 | The host is listed | The deploy passes, and a clone answers |
| J350 | Each of the three | No 502. Under `stale_hosts` the answer has the deploy's price, so that is only for data that is not kept |
| J111 | The loop starts in `init`, with and without a call when idle | Nothing is cut off, and a stop takes under a second |
| J320 | A count under a lock; `struct{}` tokens | Nothing is cut off |
| J161 | Simulated: one release, two minutes before the sale | None is lost. With releases 10, 60 and 90 s apart during the sale, 56%, 12% and 9% are, so on such links a gap alone is not enough |

## Only read

- J7. The node is spared if the command exits with anything but 0. No load balancer was asked.
- J160. The line offers only `forktree scale`, which was not run with a dying site.
