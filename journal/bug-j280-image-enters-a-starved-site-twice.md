# J280: much of an image entered a starved site twice

**How it showed.** `TestImageEntersASiteOnce` failed by chance on crowded cores: 3 of 9 runs on three cores beside the fault tests, with 1.11 to 1.30 images.

**Causes.** We logged each chunk that crossed into the site, and why it had been asked for a second time.

| Cause | Of an image | Now |
|---|---|---|
| A late joiner asked its sources before the first node had said what it had | up to 0.11 | It waits for its first peers' answers, for 600 ms at most |
| A thief took a peer's silence for the lack of a claim, and the first in line allowed only 40 ms | up to 0.10 | Turns count only up to when every peer was last heard, and the first is as long as the others |
| All that a peer had was fetched again as soon as it stalled or lagged | up to 0.06 | Only urgent chunks are, and the rest after 600 ms |
| A chunk that was asked of one source ahead was overdue the moment that another offered it | up to 0.09 | The wait counts from that offer |
| Each node's lazy link fetched the same end of the code | 0.05 | With peers it takes 16 chunks, to time itself |
| The planner dropped a briefly silent node from its group for good, and it fetched on unheard | 0.25, once | It stays a peer for 2 s, and only its stripes are dealt again |

**Tests.** `TestImageEntersAStarvedSiteOnce` stalls modelled nodes for a third of the time: 1.17 images on average and 1.47 at worst before, and
1.04 and 1.10 now (40 seeds). `TestNodeThatIsBrieflySilentStaysAPeer`. The lazy link's part has no test of its own. Three scripts in `plan/source/testdata` have new figures.
`TestImageEntersASiteOnce` is unchanged.

**Cost.** A copy that begins beside a frozen peer begins 600 ms late, and a frozen peer's ordinary chunks are fetched again 600 ms later.
Scripted copies take as long as before, within 2%. No benchmark was run.

**What failed.** Also waiting for the peers after the node's own stall made it worse (1.10 for 1.07).

**Limits.** A source that holds an ask for over 600 ms is still doubled by another, and an ask cannot be withdrawn. So cores that are starved enough can still break the test's limit.
