# Spare sources, and holders that begin apart

**Problem.** On 200 machines half of the images were whole at 4.75 s and 14 not after 10, where the bare copy takes 3.1. We guessed that a small site waits for its slowest member.

**The limit** for a node is the image over its own link. In a fleet it is also that all uplinks together carry one image for each node, so the quick ones must make up for the slow.

## What held them

Each copy now gives an account of itself, in its `fetch-done` event and at the end of `time.md`: who fed it, and whether the missing chunks lay at peers, at sources, or at no parent.

- **Mostly a slow source, far up.** The trees were fixed, and each of two holders sent a whole image. On 32 machines in twelve sites, one holder was slow. The 16 copies on its side were all whole between 9.44 and 9.65 s,
  and most of the others by 4.3. A node looked for another source only below 32 MB/s.
- **Then a slow member's share.** Simulated, seven healthy nodes ended together at 6.6 s, waiting for chunks that only a slow peer had. A peer counted as lagging only beside one of 8 to 16 connections to sources.
- **A slow node that thought its parents were slow.** At 250 Mbit/s it searched, found a source, and took chunks that its neighbour then waited for.
- **Speed tests in pairs read far too little,** as they had one connection. They predicted 5.4 to 7.3 s for copies that took 3.2 to 5.1, and also narrowed the sockets' windows.

## The design

A feed says what the node should be able to take in. The copy's own best rate counts if that is more. A copy below 85% of it is **short**, and

1. dials up to three **spares**, from twelve nodes of other sites that the lead names, and exchanges one that gives nothing;
2. **passes** a peer: an idle source is asked for what one peer alone has had for 0.1 to 0.2 s;
3. asks a second source for the last 3% as soon as they are overdue.

**Holders begin apart,** at 0, a half, a quarter and so on, and each stripe's tree follows its root. So a spare has what the holder has not sent yet, and the holders' links add up.
A lone peer gets three connections, and a speed test always four. Paced copies, and those that take turns on shared cores, have none of this.

## Each part, simulated

72 machines in 18 sites, at a median of 1,650 Mbit/s. They differ 2.5 times, and 8% are starved to a quarter or a half. The bare copy takes about 3.04 s. "Ratio" is the mean of each node's time over its own bare copy, or the median one if that is longer.
"Waiting" counts the nodes above 1.35. These are means, and the seeds are the ones that the design was tried on.

| Seeds 1 to 10 | Lost, % | Ready, s | 90% whole, s | Ratio | Waiting | Most images into a site |
|---|---|---|---|---|---|---|
| Before | 41.1 | 4.17 | 6.00 | 1.248 | 10.7 | 1.06 |
| Spares and passing | 38.6 | 3.92 | 5.12 | 1.139 | 1.2 | 1.31 |
| Passing also what several peers have; the rows below change this one | 38.6 | 3.93 | 5.08 | 1.136 | 1.9 | 1.36 |
| No passing | 38.7 | 4.01 | 5.49 | 1.157 | 5.2 | 1.08 |
| One connection to a lone peer | 38.8 | 3.93 | 5.11 | 1.143 | 2.2 | 1.48 |
| No early second ask | 38.5 | 3.91 | 5.07 | 1.136 | 2.8 | 1.33 |
| A node that is behind its peers takes from no source | 40.2 | 3.98 | 5.11 | 1.175 | 3.5 | 1.33 |

| Seeds 1 to 4 | Lost, % | Ratio |
|---|---|---|
| Before | 40.7 | |
| Passing alone | 41.0 | 1.247 |
| Spares alone | 37.6 | 1.163 |
| Both | 37.6 | 1.163 |
| Both, with six spares after 0.1 s | 38.4 | 1.173 |
| Both as built, and holders begin apart | 35.6 | 1.081 |
| The same, and a short node steals without waiting for its turn (not taken: it risks duplicates) | 35.2 | 1.074 |

So spares and the holders' sum are the gain, and passing shortens only the tail. With 200 such machines and a tenth of the requests, each ten times as long, two seeds were ready after 4.08 s, or 1.34 times the bare copy.
90% were whole after 5.1 s, where their own links need 4.5. Naming a holder as a spare while its own site fetched lost 41.6% there, for 40.0; two smaller changes lay between those runs.

| Lost, %, on new seeds (11 to 15, or 14) | Before | As built | `random` | `full-only` | `lazy-only` |
|---|---|---|---|---|---|
| Those 72 machines | 43.1; ratio 1.271 | 36.9; ratio 1.083 | | | |
| `hard/small-sites-burst-24` | 23.3 | 22.5 | 23.4 | 24.8 | 21.9 |
| `uneven-32`, at a median of 2,400 Mbit/s | 0.84 | 0.28 | 1.98 | 0.59 | 0.61 |

## On machines

32 rented machines of four cores in four regions, whose bare copy took 2.14 s. Each row is one run. "Spares" is 06454c59, and "apart" adds the holders' beginnings.

| | Seed | Withheld | Lost | Ready, s | Whole: half; 90%; the last |
|---|---|---|---|---|---|
| `burst-32` in twelve sites of 2 to 6: before | 81011 | 9% | 31.2% | 4.45 | 4.3; 5.8; over 10 |
| Spares | 81011 | 11% | 23.4% | 3.15 | 2.9; 4.2; 7.8 |
| Apart | 81033 | 13% | 23.1% | 3.25 | 3.2; 4.2; 5.0 |
| `burst-32`: before | 81012 | 10% | 20.1% | 2.62 | 2.6; 3.3; 8.0 |
| Spares | 81012 | 11% | 19.8% | 2.60 | 2.6; 4.7; 5.1 |
| Apart | 81034 | 21% | **26.5%** | 3.58 | 3.4; 5.8; 9.3 |

In the last run the four last machines had 42 to 66% of their time withheld, and waited only for themselves. It has no run of the old version beside it. Mostly 0 to 4% of the chunks came twice.

**Heat.** On eight-core machines `uneven-32` lost 0.71 and 1.09% with seeds 81031 and 81032, and `--policy random` 8.3 and 12.4%. The hosts withheld 11 and 17%, and 18 and 20% from `random`.
Before, on four-core machines, one pair gave 3.8 and 3.6%. There the holders set the pace, whichever nodes were chosen, and `random` happened on quick ones. Both the code and the machines changed,
so we cannot say how much of the difference is which. Simulated with quick four-core machines, the two policies still lose the same, 1.1%.

## On one machine: both targets are missed

A quiet machine of 32 cores, in turn with c03f4e22, seeds 81050 to 81052. It ran this design just before its last two small changes, and with the cheaper link model, which may be some of the gain.

| | c03f4e22 | Now | The target |
|---|---|---|---|
| `hard/small-sites-burst-24`, lost, % | 32.2, 30.1, 33.2 | 28.5, 29.9, 29.2 | 25 |
| Its request ready, s | 4.2, 4.1, 4.6 | 3.6, 3.8, 3.6 | |
| `burst-16`, lost, % | 10.1, 6.8, 7.1 | 5.9, 7.5, 6.5 | a third less |
| CPU seconds for a copy there | 3.0, 2.5, 2.5 | 2.4, 2.5, 2.5 | |

**What stands in the way is most likely a copy's CPU.** With cores of their own the simulator loses 23% and 2.3%, and `burst-16` loses 6% there too once the cores are shared. 22 copies at 2.5 s need 22 of the 32 cores for as long as the wire does.
A profile of 24 nodes during the copy has no single cause: system calls 26%, AES-GCM 16%, the scheduler 8%, BLAKE3 5%, choosing chunks 5%, and filling the image 3%. The link model's sending, 13%, overlaps the first.
Only the choosing and the model were made cheaper. One more copy in each wave gained nothing, simulated (5.9% either way) or scaled to ten cores (21 and 23%, for 18 and 28).

## What it costs

- **Up to 1.8 images enter a small site,** for 1.1, and a site with a holder may take in up to one. With sites' links at a fifth of the nodes', simulated, it stayed 1.04. The loss was 3.1% for 3.6, and the request was ready after 1.55 s for 1.06.
- More connections take more CPU where nodes share a machine.

## Wrong guesses

- **"A slow node should only take."** Two rules for that each lost nearly two points more. Our guess is that a node cannot tell its own slow link from a peer's slow sending.
- **"A short copy should ask twice early."** In one run of real processes on busy cores a quarter of the image then came twice, and in another 8% came twice from the same holder. Now it is only the last 3%, and never the same node.
- **"A spare can do no harm."** A copy that takes under a second is short while its path fills, and then waited for the spare's path too. Simulated, 90% of `varied/many-sites-160` were whole after 1.10 s for 0.98,
  and `burst-800` lost 7.1% for 6.7. Such a copy now dials none in its first 0.8 s, which gave 0.97 s and 6.6%.
- **"Having nothing on offer is a sign of its own."** Counting that as short changed nothing.
- **"A scenario can be scaled to ten cores by its bytes."** A quarter of `small-sites-burst-24`'s bytes keeps all its connections, and is bound by the cores. It lost 45.6% with spares for 35.0% without, and 37.0% for 33.5%
  with a [cheaper link model](link-model.md#crowded-flows).
