# J161: a fleet that cannot copy a release in time refuses buyers (open for copies of about 40 s or more)

**How it showed.** In the simulator, 12 nodes get a new 600 MB image every 10 s. From 50 to 80 s, 38% of the buyers were lost on 100 Mbit/s links,
37% at 200, 36% at 300, where one copy takes 12 s, and none at 500 or more. With a release every 30 s, 17% were lost at 200 Mbit/s.

**Cause.** Each release made a node start its copy over, and [the 40 s limit](bug-b8-refreshes-outpace-a-copy.md) then stopped what it had.
The simulator copies whole images. A real refresh sends a patch, so there only a node that has missed one needs the whole.

**What any order of copies can do.** An image is current when its copy begins, so with a release every *g* seconds it may be sold until at most *g* + 40 s
after that. The next is whole two copies after it. A node therefore sells without a gap only if a copy takes at most *g*/2 + 20 s.
That bound needs each copy to begin just as a release lands. Copies that follow each other begin at any moment, perhaps just before
a release, so what can be relied on is a copy of 20 s.

## The fix

`plan/takeover` adds up the time of the copies that releases have overtaken. From 2 s on the node is outpaced. It finishes the copy in hand at full
speed, serves that as an interim revision, and takes the newest out of its turn. While it finishes, it reports the older snapshot, so planners
order it nothing and needed no change. Its parents keep an image for as long as it feeds a child.

| What must hold | How |
|---|---|
| Nothing starts after a rollback or a change of traffic | The function's record counts those. Comparing revision numbers would miss a rollback and a deploy that a node hears of as one change. A rotated secret ends the copy too |
| No node goes back | The copy in hand ends as soon as the newest is on the node in any form |
| The limit | It runs from when the node heard of the replacement, and not from the interim revision's start. A copy that would end after it is given up |
| `max_age` | The pool already checks it at each start |
| No command confirms too early | A node lists the copy in hand among what it serves |
| Memory for one image | A node that has had to end a revision to make room does not finish copies. It would have to end that one too |

## Options

Buyers lost from 50 to 200 s, with releases throughout, one simulated run each. A copy takes 3,600 s divided by the link's Mbit/s.

| Mbit/s, seconds between releases | 150, 10 | 200, 10 | 200, 3 | 300, 3 |
|---|---|---|---|---|
| Always start over, as before | 68% | 69% | 83% | 88% |
| Finish the copy; 2 s may be wasted anew after each | 21% | 8.5% | 58% | 28% |
| Finish; stay outpaced until 20 s of calm, and judge a copy's rate only after 2 s | 35% | 1.5% | 41% | 0 |
| Finish; break off a copy that is given up | 13% | 0.01% | 2.5% | 0 |
| **Finish, with both** | 7.3% | 0 | 0.10% | 0 |
| The same, and always urgent while outpaced | 10% | 0 | 0 | 0 |

The last gains nothing clear, and would take [the throttle](../decisions/rollout.md) off more copies.

| Other cases | 300, 10 | 200, 30 | 1,000, 3 | 150, 30 | 100, 10 |
|---|---|---|---|---|---|
| Before | 47% | 8.5% | 27% | 31% | 75% |
| After | 0 | 0 | 0 | 2.4% | 28% |

**A wrong guess.** Finishing the copy looked like the whole fix, and over 80 s it nearly was. Over 200 s copies grew from 12 s to over 30. A dropped
image stays while it feeds another node, and peers feed each other, so copies that had been given up ran to their end beside the new ones.
An outpaced node now breaks them off. Runs of 80 s also hid most of the loss at 1,000 Mbit/s.

**Earlier failures.** Letting every node copy at full speed from the start, or after 10 s, without finishing copies, lost about as many as before.

**Ordinary releases.** One release, and two that were 1, 2, 3, 5 or 8 s apart, at 1,000, 2,000 and 10,000 Mbit/s: in 17 of the 18 runs the last old instance
went at the same time as before, to 0.1 s. In the other it went 1.3 s sooner. On slow links the second of two releases waits for the rest of the copy in hand.

## Holding a fleet to one revision

No order of copies gets past that bound, but the gap between releases is the publisher's to choose. It now waits before it commits, while
nodes that will have the last release in time are still copying it. Every copy then begins as its release lands, and has the whole 40 s.
Buyers lost, as above:

| Mbit/s, seconds between releases | 150, 10 | 120, 10 | 100, 10 | 200, 3 |
|---|---|---|---|---|
| No wait | 9.8% | 25% | 27% | 0.10% |
| While over half of the instances are on nodes where the newest is arriving | 6.3% | 20% | 31% | 0.42% |
| **While two nodes with over an eighth of them lack it, those with a copy in hand too** | 0 | 0 | 7.7% | 0 |

Waiting for half failed because the other half then had a copy in hand, and never counted again. One slow node still holds nothing up,
unless it runs most instances. The cost is that such a fleet gets a release only as often as it can copy one, and that a release within
40 s of the last waits 1 s for a frozen node.

## What stays

Open for a copy that takes nearly 40 s, or longer. A node that has neither a current image nor one that was replaced under 40 s ago has
nothing that it may sell, so refusing buyers and selling withdrawn prices without end are the only choices.

**Tests.** `TestFleetFinishesTheCopiesThatReleasesOvertake` and `TestNoNodeStartsTheCopyInHandAfterARollback` in the simulator, and
`TestNodeThatRefreshesOutpaceFinishesItsCopy` and `TestCopyInHandIsNamedAndEndsWithARollback` on real nodes with a modelled slow link, all fail without the fix.
`TestRandomReleaseSchedules` now counts the limit from the replacement, and checks that no node goes back. It passed 3,000 new seeds from 5200001, once;
183 of them had an interim revision.
`TestFleetKeepsSellingThoughReleasesOutpaceItsCopies` and `TestReleaseWaitsWhileMostInstancesAwaitTheOneBefore` show the wait.
`TestFleetKeepsSellingThoughACopyOutlastsTheLimit` is an expected failure. So is
`TestFleetKeepsSellingThoughReleasesOutpaceCopiesThatNearTheLimit`, at 100 Mbit/s.

**Judged too early.** `TestCopyInHandIsNamedAndEndsWithARollback` failed in a full run: the node never held a copy in hand. In six traced runs a copy of 25 s had 11.6% after 5 s where 11.3% was
needed to keep it, since its first seconds bring little. That this was the failure is inferred from the margin. The rate now leaves out the first 2 s. The table above is from before that.
