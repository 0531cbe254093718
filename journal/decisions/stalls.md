# Busy parents that looked dead

This is of the time when stripes were pushed. [Pulling](pulling.md) replaced most of these rules.

**Problem.** On 100 real machines short of CPU, with no fault, the on-sale had 163 changes of parent and the burst 158. In the
on-sale 121 of them ended on a holder that was serving requests. In the burst 24 led out of the site, and 2.1 images entered one.
The events showed four causes.

| What happened | What a node does now |
|---|---|
| Live relays fell silent for over 200 ms. A child went back only if it had left the site | It goes back to any better source that answers within 2 s. And each silence that ends lengthens the limit for all its bulk parents, by up to 750 ms, for 4 s (`stutter.go`) |
| A stripe was held against the best burst of any other, and a trial against a whole holder always won | A stripe is slow only below a third of the other parents' median, and where an image takes seconds it must stay so for up to 1.6 s (`pace.go`) |
| When a site's door starved, all behind it searched at the same moment, and found other sites | The door searches after 1 s, and those behind it after 2.5 s |
| A planner that had lost sight of the door, or a stand-in that had never heard of it, ordered a second import | The lead puts the site's last known copy first among the sources. If it is dead, that costs one dial |

No timeout can tell a first stall from a freeze, so the limit stays 200 ms until a parent has shown otherwise. Lazy links keep it
always, since clones wait for them.

## Measured

**Real processes.** `TestImageEntersASiteOnce` on two cores of a VM whose load average was 66 to 167, old and new side by side, ten
runs each. The new code had the first three changes.

| | Passed | Worst | Turns to another site, in all |
|---|---|---|---|
| before | 6; one more failed in its scale request, before the count | 1.55 images | 36 |
| after | 10 | 1.24 images | 11 |

`BenchmarkRescue` at a load average of 150, worst of five: a crash 5 ms near and 94 ms far, a freeze 216 and 281 ms.

**Simulated,** before and after. Each is `burst-100` at 30,000 requests/s, with other links and faults. Means of six seeds.

| Node links, and fault | Changes of parent | Most images into a site | Median fetch, s | Lost |
|---|---|---|---|---|
| 1 Gbit/s; 90 stalls of 0.1 to 0.6 s (`varied/stalls-100`) | 980, 79 | 1.50, 1.01 | 13.5, 7.7 | 55%, 32% |
| 1 Gbit/s; the five busiest parents freeze for 8 s | 799, 112 | 2.11, 1.28 | 17.7, 15.3 | 59%, 59% |
| 1 Gbit/s; five nodes drop to 50 Mbit/s | 335, 88 | 1.74, 1.52 | 7.7, 8.1 | 15%, 15% |
| 10 Gbit/s; five nodes drop to 100 Mbit/s | 262, 101 | 1.44, 1.58 | 1.6, 1.5 | 1.8%, 1.8% |
| 10 Gbit/s; the busiest parent drops to 100 Mbit/s | 42, 77 | 1.00, 1.00 | **1.3, 1.8** | 2.6%, 2.6% |
| 10 Gbit/s; a publisher has 100 Mbit/s from the start | 94, 56 | **1.17, 1.70** | 1.4, 1.4 | 2.9%, 2.9% |
| 200 Mbit/s; none (3,000 requests/s, two seeds) | 4,016, 1,057 | 2.01, 1.16 | | |

`orphans-16`, `chaos-16` and `faults-800` lose what they did. The fourth change alone took a ramp on 16 stalling nodes from 1.34 images
into a site to 0.94 (32 seeds; some copies were unfinished at the end).

## What failed

- **Excusing a slow parent whenever the others were as slow.** When the top of the tree crawls, they all are, and the median fetch
  took 6.7 s for 1.3. Parents that are themselves waiting now excuse only each other.
- **The longer wait for every slow fetch.** It cut the changes at 200 Mbit/s to 380, but behind a slow publisher the median fetch took
  2.6 s for 1.4. Under 260 Mbit/s in all, a child whose parent is not waiting still moves after 400 ms.
- **Going on to the next source after a failed trial,** and not back. Among five slow nodes the 90th percentile fell from 4.0 to 3.0 s,
  but a slow publisher's case went from 1.15 images into a site to 1.53.

## The stalls were partly our own

On two otherwise idle cores `TestImageEntersASiteOnce` still failed, each time that we looked because the site's door was taken
for frozen. We expected to need more patience. But a timer inside the nodes fired up to 835 ms late, and Go's execution trace
showed why.

- **Receivers stored payloads into huge pages that did not exist yet.** On this virtual machine, with twelve nodes on two cores,
  one such store took up to 570 ms. A goroutine keeps its processor while it faults, so two receivers stopped the whole node.
  Arenas now grow by small pages. A blank still gets huge ones, which it makes beforehand in system calls.
- **A bulk stream whose socket keeps up never blocks,** so Go runs it for 10 ms at a time. Both ends now give way after each chunk,
  if such streams could fill the node's processors. Doing it always [slowed a burst's copies](next-request.md) on 32 cores.

| | Failed | Most images | Latest timer, ms |
|---|---|---|---|
| before | 12 of 26 | 1.64 | 835 (nine runs timed) |
| giving way alone | 0 of 18 | 1.22 | 588 |
| small pages alone | 0 of 22 | 1.14 | 328 |
| **both** | 0 of 49 | 1.02 | 206 |

No limit on silence changed, so a dead or frozen parent is noticed as soon as before. We found no cost. One hop of 600 MB on four
cores (`BenchmarkSpread`, four stripes) took 1.22, 0.28 and 0.30 s before, and 0.44, 0.30 and 0.28 s after. `onsale-16` on 14 cores,
seven seeds each in turn, lost a median of 0.003% before and 0.005% after, and at worst 13% (the first run of all) and 0.6%.

## Limits

- For 4 s after a stall, a real freeze takes up to 950 ms to notice. A parent that a stripe has gone back to gets 400 ms, and the
  further 750 ms only if another parent has stalled too.
- A network that is below 260 Mbit/s everywhere still makes trials. At 400 Mbit/s there were none.
- Planners are still chosen by name. On 100 machines the lead's node took 3.8 CPU seconds in the window, where the mean was 3.6, so
  moving it was not tried.
