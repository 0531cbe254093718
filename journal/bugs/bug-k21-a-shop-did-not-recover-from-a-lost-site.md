# K21: a shop did not recover from a lost site

**Found by** a model that ran [the shop on 32 machines](../measurements/shop-on-machines.md). The checkout lost 21% to 38%, and the
survivors had 30 to 34 of its 49 rights, where an even spread leaves 36.

**Reproduced** in the simulator, with a chain of three functions in three sites that are 30 to 50 ms apart. The lost site's buyers
all move to the quietest one. In half of the runs the checkout is slow for 3 s, until 3 s before the loss.

| Wrong decision | Now |
|---|---|
| Rights were recalled for the busiest site beyond its limit, and a dip in the noisy rate raised that limit. It died with up to 13 of 27. | Recalls obey the limit, which goes by the load of seconds too. |
| Rights beyond the limit came back only once idle, and only beyond a margin. | They are recalled from running instances. |
| A site got a callee's right only for a whole instance's shortage, and the donor kept one to spare. Calls then crossed sites, which filled the checkout for good. | They follow the steady load, rounded up. |
| A site whose only holder was full got no right, and copied no image for want of one. | Room on any of its nodes counts. |

| Seeds 0 to 9, 20 runs | Runs that lose over 1% from 10 s after the loss | Worst | Rights stranded beyond the share |
|---|---|---|---|
| Before | 2 | 21.2% | 28 |
| The third rule alone | 1 | 1.3% | 35 |
| The first alone | 2 | 14.3% | 6 |
| The first and the third | 1 | 1.7% | 6 |
| The first three | 0 | 0% | 0 |

On seeds 10 to 29, 3 of 40 runs lost 3% to 15% before, and none lost anything with the first three. The fourth was the cause of that 1.7%.
Simulated `shop-32`, with the machines' measured costs and eight cores, lost 94 and 424 checkouts on seeds 101 and 102, and now 96
and 151. About 100 of those were in flight on the dead site.

**Test.** `TestChainOverDistantSitesRecoversFromALostSite`.

**Cost.** Rights moved about 41 times in a run, for 32.

**Not shown.** The 32 machines were not run again. Their calls also took longer than the quotas supposed, which no
placement of rights makes up for.

**On real processes.** At c494f3b6, with six cores for each, seeds 1 to 5 of `lost-site-chain-6` lost nothing. a219218a passes that scenario too,
so it does not tell the fix from the fault. On three cores that were 82% to 94% busy, seeds 1 to 5 of `lost-site-chain-6` lost 0.81%, 4.65%, 0.32%, 0% and
0%. Seed 2 lost 1.76% in a second run. A comparison with the old code timed out, and the 32 machines were not run again.

**Streams.** A recall cuts none within its grace: the right moves only after that (`TestRecallOfRightsWaitsForTheGraceOfStreams`).
