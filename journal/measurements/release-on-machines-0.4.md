# The release on machines

**The questions.** The lost site lost more at 894d5239 than at 37967446, [on other hosts](full-size-copies-0.4.md). Which of the two is better on the same machines? Do requests still end in silence
once a generator's connections are bounded? What does a reprice cost now, beside 7b34c59b? What does the sale lose with the build that is released?

**The size.** The budget for rented machines had 161 core-hours left. Starting 200 machines of eight cores and running one sale has taken 150, without a rehearsal or the collecting of results, and one run cannot compare two builds.
So these runs have 292 nodes on 73 machines, with the full size's 40 sites, its load for each node, and its quota for each request.
That is 36.5% of the full size, and a peak of 328,500 requests a second. **The full size itself was not run with the released build;** its last tables are [those of 894d5239 and e4272919](full-size-copies-0.4.md).

**The answers.** The release carries the lost site under its 2%, twice. The sale and the reprice miss their 0.1%, at a few starved machines. No request ended in silence, no promise broke and no answer was wrong, in seven valid runs.

**Test bed.** The same 73 machines of eight cores throughout, in four regions 15 to 55 ms apart, with `--standby on --settle 12s`. The sites have 48, 28, 20, 16, 12 and 12 nodes, then five have 8 and 29 have 4.
The release is 77064fe0. Its peer for the lost site is 37967446 with today's generator (5be906b9, less its part for browsers). The rows are in the order of the runs, and the release's have their [whole tables](reports/time/).

| Scenario | Build | Seed | Lost, % | The limit | In the last second | Typical; slowest 1%, ms | Withheld, % | Machines with 90% of the loss |
|---|---|---|---|---|---|---|---|---|
| Lost site | **release** | 84301 | **1.68** | 0.19 | 1.58 | 8.8; 154 | 8 | 5 |
| Lost site | 37967446 | 84301 | 0.59 | 0.19 | 0.40 | 9.3; 144 | 11 | 15 |
| Sale | **release** | 84302 | **0.32** | 0 | | 7.9; 121 | 17 | 4 |
| Reprice | **release** | 84303 | **0.52** | 0 | | 8.1; 162 | 14 | 11 |
| Reprice | 7b34c59b | 84303 | 0.38 | 0 | | 8.4; 130 | 12 | 5 |
| Lost site | **release** | 84304 | **0.90** | 0.19 | 0.39 | 12; 179 | 17 | 36 |
| Lost site | 37967446 | 84304 | 7.03 | 0.19 | 9.1 | 30; 255 | 23 | 32 |

## Where the time goes

| The release | Sale | Lost site, 84304 | Reprice |
|---|---|---|---|
| A first instance: half of the nodes; 90%; the last, s | 0; 0.47; 1.07 | 0; 0.45; 0.71 | 0; 0.52; 0.77 |
| The usual count for the peak, s | 2.1; 4.5; 6.3 | 2.7; 4.8; 6.1 | 2.1; 5.6; 9.0 |
| One clone, ms | 15; 55; 575 | 12; 60; 334 | 16; 65; 718 |
| Up to the 90%, of all cores: instances; nodes; the lab; the kernel, % | 17; 11; 8; 1 | 15; 11; 7; 1 | 17; 20; 8; 4 |
| Withheld; idle, % | 16; 48 | 17; 49 | 13; 39 |
| Why the lost were lost | One machine had three quarters | A fifth at dead nodes, the rest spread | Three machines had half |

**The lost site: the hosts decide more than the build.** Each build won one pair. The older one lost 7% when 23% was withheld, much as the newer one did at full size with 22%, so those runs of 7.3 and 9.5% are no sign of a regression.
The release's 1.68 was one machine with 65% withheld, whose four nodes had 72% of the loss. Two pairs do not show a gain either.

**The reprice is no longer lost in its publisher.** It was published in 4.1 s for 5.9, and in force in 9.4 s for 10.8, which meets the 10 s. Answers at the former prices were 0.5% of the loss, where they had been 87% at full size.
[The cheaper publish](../decisions/quick-successors.md) did not lower the loss here, though, because this publisher was not starved and planned for 48 nodes, not 136. So the 21.7% at full size is neither repeated nor shown to be cured.

**What stands in the way of 0.1%** is a site that is starved throughout. Nearly all of the sale's loss entered at machines with 30 to 58% withheld, and most of those are a whole site of four nodes.
[Weights](../decisions/weights.md) are relative within a site, so no balancer spares them. Such a node waited 12 s for a core in a window of 10, forwarded 30 to 64% of its buyers and refused some of the rest, since a hop costs it about as much as an answer.
We expect the cure before the site, and have not tried it: a balancer between sites that heeds a site's weight, which neither the lab nor the shipped HAProxy configuration has.

**Idle nodes** held a first image after 9 to 13 s (half), 14 to 16 s (90%) and 20 to 31 s (the last), in the release's four runs. All 292 knew of each other 5 to 6 s after the first had started.
