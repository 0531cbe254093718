# Copying on the first sign of a spike

**Problem.** On rented machines the on-sale lost up to 1.9%, all of it between 1.5 and 2.5 s into the ramp. The holders are full after
1.25 s, and a copy there takes 1.5 to 2.5 s. So copies must start almost with the ramp. They started when the forecast needed them, and
that is late: the filters see a quarter of a ramp's slope after 200 ms, and two thirds after 450.

**Test bed:** the simulator, with the costs that three of those fleets were probed at. Checkouts lost, %, median of five to eight seeds.

| | Slow 100 | 40 | Slow 40 |
|---|---|---|---|
| as it was | 2.0 | 0.55 | 3.4 |
| look 2 s ahead in place of 1 | 1.2 | 0.46 | 3.0 |
| 3 s | 0.87 | 0.65 | 2.7 |
| 2 s, and filters of 100 ms in place of 200 | 0.69 | 0.16 | 2.7 |
| a second pair of filters, of 70 ms, for images alone | 1.7 | 0.23 | 3.2 |
| always keep holders 40% full at most, not 70% | 0.84 | 0.09 | 2.4 |
| 25% full, but only during a surge | 0.35 | 0.07 | 2.1 |
| **15% full, during a surge** | **0.13** | **0.07** | **1.8** |
| no limit during a surge | 0.09 | 0.07 | 1.8 |
| 25%, and a third of a site at a time in place of a quarter | 0.20 | 0.10 | 2.2 |

We began by trying to forecast better, and that was the wrong guess. *That* there is a spike shows after 100 to 200 ms; how large it is does
not. A longer look ahead also orders its copies all at once, and they slow each other and the holders.

**What was kept.** A site's demand *surges* when its slope is five standard deviations above chance, and would add half the rate in a second. The
planner then gives the image to a quarter of the site at a time, and stops if that slows requests. Those first copies run while the holders
still have time to spare, and then are parents for the rest. The limit of 15%, and the quota, keep a small function from being copied everywhere.

With real processes that share 32 cores it neither gains nor costs. Three seeds in turn, without and with: `slow-links-16` lost 1.2, 1.5 and an
invalid 3.7% against 1.2, 1.3 and 2.0%; `crowded-24` 6.0, 4.6 and 10.1% against 5.3, 4.9 and 11.1%. The host was stalling in each last pair.

## On rented machines

The commits before and after took turns on the same machines ([every run](../measurements/performance-fleet.md#the-latest-runs)).

| On-sale | Lost without, % | With | p99 without, ms | With |
|---|---|---|---|---|
| 40 machines, four seeds | 0.89, 1.23, 1.11, 1.68 | 0.23, 0.05, 0.13, 0.08 | 190 to 206 | 76 to 162 |
| 320 machines, three seeds | 2.38, 2.70, 2.51 | 0.20, 0.48, 0.53 | 200 to 201 | 152 to 167 |

A fifth pair on the 40 does not count: without, it lost only 0.16%, and with, a machine's broken links made it invalid. The cost did not rise, and
every run began with just its 8 or 64 images. Half a second into the ramp, one pair on the 40 had copied 3.0 images' worth against 1.1.
It does nothing for the burst, which took 6.8 and 7.4 s with it and 5.9 s without.

## It must not fire before the spike

An image copied in the calm would flatter every benchmark, so we watched `staged_images`.

- With the forecast's own 2.5 deviations, 320 nodes began the spike with up to 71 images in place of 64. With four, still 71.
- With five it still fired, always 0.26 s into the run. A load that starts from silence is first underrated, and then seems to rise. So no surge
  counts for 750 ms after a silence. `onsale-800` then begins with the 161 to 163 images that it had before.

## What it costs

A spike that ends early leaves images that were not needed. Each took two or three core-seconds to copy, and lies where the
[reserve](touched-memory.md) was. No instance is started for it.
