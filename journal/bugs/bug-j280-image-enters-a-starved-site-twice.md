# J280: much of an image entered a starved site twice

**How it showed.** `TestImageEntersASiteOnce` failed by chance on crowded cores: 3 of 9 runs on three cores beside the fault tests, with 1.11 to 1.30 images.

**Causes.** We logged each chunk that crossed into the site, and why it had been asked for a second time.

| Cause | Of an image | Now |
|---|---|---|
| A late joiner asked its sources before the first node had said what it had | up to 0.11 | It waits for its first peers' answers, for 600 ms at most |
| A thief took a peer's silence for the lack of a claim, and the first in line allowed only 40 ms | up to 0.10 | Turns count only up to when every peer was last heard, the first is as long as the others, and for chunks that are not urgent they begin when the thief's own stripe ends |
| All that a peer had was fetched again as soon as it stalled or lagged | up to 0.06 | Only urgent chunks are, and the rest after 600 ms |
| A chunk that was asked of one source ahead was overdue the moment that another offered it | up to 0.09 | The wait counts from that offer, and grows with the time that such chunks are taking |
| A node that went over to a better source hung up on the other, with a window of chunks already in its socket | up to 0.14 | It asks that one for no more, and hangs up when they have come |
| Each node's lazy link fetched the same end of the code | 0.05 | With peers it takes 16 chunks, to time itself |
| The planner dropped a briefly silent node from its group for good, and it fetched on unheard | 0.25, once | It stays a peer for 2 s, and only its stripes are dealt again |

**Tests.** `TestImageEntersAStarvedSiteOnce` stalls modelled nodes for a third of the time: 1.17 images on average and 1.47 at worst before, and
1.03 and 1.05 with all but the drain (30 seeds). `TestNodeThatIsBrieflySilentStaysAPeer`. `TestLazyLinkLeavesMostOfTheCodeToPeers` and `TestFallbackIsLeftOnceItHasSentWhatItWasAskedFor` came later, and each fails without its change. The scripts in `plan/source/testdata` have new figures.
`TestImageEntersASiteOnce` is unchanged. On the same three cores, which other tests loaded unevenly, it gave 1.03 to 1.08 in eight runs of eight. With only some of the changes it gave up to 1.46, and failed 3 of 22.

**Cost.** A copy that begins beside a frozen peer begins 600 ms late, and a frozen peer's ordinary chunks are fetched again 600 ms later.
The scripted copy beside a crawling peer took 3.2 s for 2.7 until J370, and the other scripts are within 3%. No benchmark was run.

**What failed.** Also waiting for the peers after the node's own stall made it worse (1.10 for 1.07).

**Limits.** A source that holds an ask for over 600 ms is still doubled by another, and an ask cannot be withdrawn. So cores that are starved enough can still break the test's limit.

**Second reading.** 1,500 random fault schedules were run on modelled nodes before and after. Two waits had no bound, and one could lose a fetch: [J370](bug-j370-copy-held-up-by-a-slow-parent.md).
With that fixed every copy ends, 6% later on average and 1.3 s later at worst. In the simulator (four seeds, a99c5b9 against now) three bursts lose at most 0.25 points more of their checkouts,
and `orphans-16` loses 4.3% for 3.6%, which is a cost that stays.
