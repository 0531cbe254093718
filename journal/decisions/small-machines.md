# Copying on machines with few cores

**Problem.** The on-sale lost nothing on one large machine and 19.7% on 100 small ones. We had blamed the links, since one
connection carried 695 Mbit/s. That was wrong: eight connections carry three times as much as one. The samples showed what
was short. Two-core nodes that received the image and passed it on stood at 90 to 100% CPU, while the four-core holders had one
to two cores idle and sent a single image between them. The tree knew only links.

**Test bed:** 40 rented machines in two sites 30 ms apart, each site with four four-core holders and sixteen two-core nodes.
The load for each node is that of the full on-sale (`scenarios/fleet/onsale-40.yaml`). Every run is listed. `cold` lost 13.0% here, and
`staged` nothing.

| Variant | Lost, % | Late answers | p99, ms | A copy takes, s |
|---|---|---|---|---|
| As it was (a4894af; 7b02fce) | 14.4, 11.9; 10.3, 15.8, 13.3, 12.0, 14.5, 14.8, 12.7 | 4,300 to 9,200 | 266 to 352 | 3 to 4 |
| Holders are parents first, one image each | 10.2 | 6,100 | 293 | 2.5 to 3 |
| the same with `full-only` | 11.6 | 6,300 | 294 | |
| the same, with copies ordered 2.5 s ahead in place of 1 | 8.7 | 6,700 | 302 | |
| Two images each | 9.1 | 6,000 | 285 | 2 to 2.5 |
| the same, 2.5 s ahead, `full-only` | 6.4 | 6,600 | 304 | |
| **The tree and the lead follow each node's cores** | 5.3, 7.2 | 6,500 | 297 | 2 to 2.5 |
| and a window of 128 KiB on each stream in a site | 7.1, 7.0 | 1,100 | 206 | 2.5 to 3.5 |
| 256 KiB | 6.1, 6.9 | 1,500 | 218 | 2.5 to 3.5 |
| **512 KiB** | **4.3, 3.7, 3.3** | 2,100 | 224 | 2 to 2.5 |
| 512 KiB, and one copy for each holder at a time (1bfa0ce) | 6.0, 6.6 | 1,500 | 220 | 1.5 to 2 |
| 512 KiB, and three copies for every two holders | 6.2, 4.4 | 1,900 | 227 | |
| 512 KiB, and TCP's least timeout cut to 20 ms | 3.2, 3.2 | 2,100 | 221 | |
| 1,024 KiB, with that timeout | 5.8 | 3,700 | 251 | |

## What was kept

**A member of the tree is as slow as its link or its cores, whichever is slower.** At a link's full speed, receiving an image is
taken to keep three cores busy and sending one a core and a half. With eight cores or more the link decides, and the tree is
what it was. On small machines the holders send more, and a receiver relays last (since [pulling](pulling.md), as much as it has time for). We use a node's cores and not its idle ones,
because copies use up idle cores, and a plan that fed on that would chase itself. Heat, which only ranks, does use idle cores.

**Copies are ordered further ahead by the same factor**, up to 3 s. A measured copy time would cover slow links too, but the
only measurement at hand is from the deploy, made on another path and without load.

**Streams within a site have a short window.** Beside eight streams a round trip took 29 ms in place of 0.85, and a forwarded
request crosses such a queue twice. Answers that came late had used an instance for nothing. Too small a window starves the
copy whenever a receiver waits for a core. The limit is 10 Gbit/s over 3 ms, so it should cost nothing in a real site. These machines had
`net.core.rmem_max` at 4 MiB. Where it is 208 KiB, as on many kernels, the window is smaller than we ask for, so
`deploy/sysctl.conf` raises it; that case was not measured.

**Lazy clones are given up when their faults turn slow.** Three of six runs had a request with no answer after 2 s, which was all
the patience that these runs gave. Each had been sent 0.3 to 0.5 s after its node began a lazy fork. The node had timed its first
faults before the queues built up, started clones, and never looked again; faults then took 35 to 75 ms. This is probably the
unanswered request of the 16-machine runs, too. With the check repeated, one of two runs still had such a request, since one
that has started cannot be moved. With the short window as well, none of fourteen did, at the same patience.

## Wrong guesses

- **Waves.** Finishing four copies early should beat finishing ten late. The first four did finish half a second sooner, but
  the second wave then began too late, and the receivers' uplinks had stood idle.
- **Lost packets.** Rescues after 206 ms looked like TCP's timeout. A node had 0 to 9 timeouts in a run, and a shorter one made
  no difference that we could tell from noise. Removed.
- **Lazy clones waste the receivers' CPU.** They do little here, but `full-only` lost no less.

## What is left

A two-core receiver needs about 1.5 s for this image even when it relays nothing, mostly for the provider's tunnel, and the
holders are full 1.25 s into the ramp. We concluded that two cores cannot reach 1% at this load. With four, 20 machines lost 0.035% before
any of this. That conclusion was wrong: with later changes, two other such fleets [lost 0.07 to 0.41%](../measurements/performance-first-fleets.md#before-surge-copying).
