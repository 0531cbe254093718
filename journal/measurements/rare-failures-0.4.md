# Rare failures, before the release of 0.4

Three of four full runs had failed, each in another test. So a model read the 143 tests that had changed since dec84c24, and ran them over and over,
each as the suite does. The cores were far more crowded than CI's, with 5 to 12 runnable threads for each.

## Finds

| Test | Cause | Now |
|---|---|---|
| `TestArchiveGivesAnotherClusterTheSameShop` | It looked for four letters in 43 MB of ciphertext, which holds any four in 1% of runs. Found by reading. | It looks for the name with its quotes, as a clear record has it: one run in 6 million. No other test has so short a needle in so much. |
| `TestRehearsalOnOneMachine` | The lab read the processors just as it killed a node. A dying etcd has no command line, so its time moved to the instances, and the nodes' sum fell below 0. | The meter passes over such a process, and a group's counts never fall. A new test fails without that. |
| `TestBufferIsFlushedAfterARequestThatNeverReturns` | Its helper gives a request 1 ms to run, and that also bounded the wait for the pipe, which the last notice still had. | Only the run is bounded so. With notices delayed by 200 ms, 2 of 2 runs failed before, and 0 of 2 after. |
| `TestAffinityAndTheWaitingRoomKeepTheirPromisesBesideEveryOtherFeature` | **Three faults of the product:** see below. | Fixed as far as quiet cores show, and the test is unchanged. |
| `TestPlacesOutliveASiteAndTheJoinToken` | Inferred from one failure. After the restart of all nodes it waited until 100 of 200 buyers were known. One old mark can say 108, and the third group then draws the second's numbers. | It waits for 150, as it does before the restart. |

Another model read the three changed tests. It found two as strict. **The last is narrower:** for about a second after a restart of all nodes, a newcomer can
draw a number ahead of those who have yet to ask again, and the test no longer meets that. The manual now says so.

## A buyer who was in, and was refused for 100 s

If a client's first request at a node stalls, the node takes the client for one with long requests. A full node of two lanes gives such a client one turn in
32 times that length, and each refusal prolongs the belief. Other buyers go to another node, but a bond never gave way to that refusal.
So a buyer with a pass asked the same node again and again, while thousands bought.

The first fix had a held request leave its instance after such refusals. In a fleet with a simulated clock it had been refused after 10.2 s, and was now served elsewhere.
On crowded cores the real test showed such buyers in 4 of 7 runs before, and 1 of 10 after, when the machine was less crowded.

## A buyer who had to move, and waited behind everyone

The test then failed once in 17 runs on cores of its own, with one buyer refused after 10.1 s. We had guessed at shares again. A trace of every try of every long hold showed
otherwise: a request whose instance is gone or busy counts as a new buyer's, and all bound requests pass it. Each round cost it the whole deadline, and four rounds end a hold.

| Option | Verdict |
|---|---|
| A buyer who has moved queues with the bound, in order of arrival | Not built. Bound requests would wait longer, so more would move, and each with less of its deadline left |
| **After a third of the longest hold, a request names no instance, and goes first** | Kept. It touches few requests, and replaces the first fix |

| Holds that lasted, in about ten runs | 3 s | 4 s | 5 s | 6 s | 7 s | 8 s or more |
|---|---|---|---|---|---|---|
| Before | 1,816 | 1,354 | 835 | 391 | 182 | 70, some of them in a stall of the machine |
| After | 2,603 | 1,233 | 506 | 69 | 4 | 1 |

## A buyer whose revision gave way, though no other node was asked

Of the next 24 runs, 2 failed with a buyer who changed revision in a split. Whether the last fix made that likelier is not known: 34 runs before it had no such failure.
A revision gives way after four tries that find no instance of it. But where the entry node lacks it, and its router finds every peer too busy, each try ends at
once, and counts as such a miss. Traces showed that at a split's end. That it caused these two failures is inferred: both buyers had entered at the node that they had just lost.

A request that a waiting room holds now keeps a revision that has a share for its first 6 s, and asks again. **The price:** if that revision has no instance anywhere,
such a buyer waits those 6 s, and newcomers wait at that node meanwhile. A model that read the change found that, and that a short `timeout` could skip the last try, which is fixed.
Without a waiting room nothing changed, since the only other answer would be a 429. The test then passed 17 runs of 17, beside a full suite. That is too few to prove the fix.

## What remains

A held buyer asks so often that a node which has lately seen a long request, and has never served that buyer, takes it for a hog too. By reading, that
is the crowded failure after the first fix: it needs stalls at all nodes. And without a waiting room, a bound client that is over its share gets 429 and is not moved.

Deploys ran out of `warmup_timeout`, and etcd lost its quorum, on cores that were ten times overbooked. There,
`TestHealthChecksFromOneAddressLeaveABuyerItsShareOfTheProcessor` also failed once, since its one second begins before its connections are made.

## Runs that found nothing

| Tests | Runs |
|---|---|
| The twelve that draw new cases each time | 20,000 cases each, and 24,000 of `TestEveryFetchEnds`. CI draws 100 |
| The 20 short tests that came or changed after 7b34c59b | 84 each, under the race detector |
| The other changed tests | About 850 in all, which is only 2 to 9 each |
