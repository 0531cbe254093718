# The burst, a reprice and the lost site at full size

**The questions.** Does [handing requests ahead](../decisions/several-followers.md) carry the lost site at 800 nodes, as it does at 128? Do [spare sources](../decisions/spares.md) end the burst's tail on 200 machines,
how soon do 800 idle nodes hold an image, and what does a reprice cost there?

**The answer: every must was missed, on hosts that withheld 22 to 29% of the processor time.** The [runs before](full-size-0.4.md) had 2 to 4% withheld, so these neither show nor rule out a gain.

**Test bed.** 200 rented machines of eight cores in eight regions 15 to 55 ms apart, at 894d5239, with `--settle 12s`. One run each; all were valid, and none had a wrong answer. Each has its [whole table](reports/time/).

| | `site-lost-800` | `burst-200` | `reprice-800` |
|---|---|---|---|
| Seed; `--standby` | 81101; on | 81102; evicted | 81103; on |
| **Lost**; the must; the limit, % | **7.3**; 2; 0.19 | **42.8**; none; 32.3 | **21.7**; 0.1; 0 |
| Typical request; slowest 1%, ms | 54; 288 | 14; 221 | 26; 240 |
| Half of the nodes; 90%; the last, s | usual count of instances: 2.0; 4.7; 6.3 | whole image: 4.8; 8.5; 13.8 | new image, from the commit: 3.3; 3.9; 6.1 |
| Instances; nodes; the lab; the kernel, % of all cores | 17; 13; 9; 5 | 11; 15; 5; 7 | see its table |
| **Withheld**; idle, % | **22**; 34 | **29**; 34 | **22** |
| From the deploy until idle nodes held it: half; 90%; the last (must: 20 s) | 15; 20; 33.5 | | 22; 27; 33.5 |

**The lost site** already lost 2.5% at the peak before the kill, and 12 to 13% after it. With 3,330 rights left, an instance gave 237 answers a second. Three quarters of the loss was refusals, spread over 127 machines.
At 16% of the size, with 10% withheld, the same scenario lost 0.37% against a limit of 0.26 (seed 81021, b921ba2e), where it had lost 3.4.

**The checker counted 25 broken third promises in that run, and we have not ruled them out.** Each was a request with no answer after 12 s. All that ended in silence came from the generators of one machine, which had stood in the dead site.
Those had 6,400 to 7,700 connections each and failed to make some 3,000 more, and none of the steps that we looked at after the kill had an answer in time. Its neighbours' buyers did well at the same nodes. So we infer that this machine's own network gave way,
as [five did at c03f4e22](full-size-c03f4e22.md). A generator still opens a connection for each request that finds none free.

**The burst** had its 3,000 instances after 5.49 s, which is 1.68 times the bare copy's 3.26 s (must: 1.3; 1.6 at c03f4e22). 90% of the images were whole after 2.6 times that (must: 1.5).
The last ten were all on machines with 60 to 70% withheld, where at c03f4e22 six of the last 14 were healthy. So no healthy node was seen to wait for a slow one, and what is left is the starved machines' own speed:
the probe's slowest tenth had half of the median's, and the median machine took 21 ms of processor time to relay a megabyte.

**The reprice is lost in its publisher.** It took 15 s to publish, and only 3 to 6 s more to reach 800 nodes; 87% of the loss was answers at the former prices. The publisher had two cores, on which it also served buyers and planned for 136 nodes.
It hashes and compresses the whole image though 1% has changed, and the second stored copy does so again. Things to try: take the base's sealed chunks where the plain bytes are the same, and have a node that publishes shed its buyers and its planning.

The two last standby copies both took 33.5 s. We looked for a timeout, and found an even tail.

## Again, on other hosts

Sixteen machines showed 1% withheld some twenty minutes later. The same questions, of the lost site and the burst, are asked of 200 fresh ones.

**Those withheld as much,** so a small sample does not foretell a large cluster; perhaps our own load fills the hosts. Both runs were at e4272919, valid, and had no wrong answer.

| | `site-lost-800`, seed 81104 | `burst-200`, seed 81105 |
|---|---|---|
| **Lost**; the limit, % | **9.5**; 0.19 | **37.8**; 25.5 |
| Withheld; idle, % | 22; 34 | 21; 42 |
| | 3,180 instances were left, and each gave 236 answers a second | Ready in 4.45 s, **1.7 times** the bare copy's 2.61 s; 90% whole in 2.6 times |
| The last | Eight of the ten worst nodes were in one site, with 52 to 67% withheld | The last ten had 53 to 65% withheld |

Idle nodes held the image after 24, 33 and 36 s. **One more third promise was counted as broken,** again at a generator of the dead site that had 5,400 connections and failed to make 3,300.
The next step for the lost site is a run of this commit and of 37967446 in turn on the same machines, since no other comparison can tell a gain from the hosts.
