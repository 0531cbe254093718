# J161: a fleet that cannot copy a release in time refuses buyers (open)

**How it shows.** In the simulator, 12 nodes on 100 Mbit/s links get a new 600 MB image every 10 s. From 50 s on, 38% of the buyers are lost.

**Cause.** It is the price of [the 40 s limit](bug-b8-refreshes-outpace-a-copy.md). Before it, such nodes sold at old prices without end.
The simulator copies whole images. A real refresh sends a patch, so there only a node that has missed one needs the whole.

**What failed.** Letting every node copy at full speed from the start, or after 10 s, lost about as many: the links are the limit.

**Why it stays.** A node that has neither a current image nor one that was withdrawn under 40 s ago has nothing that it may sell. When the links cannot bring one in that time, refusing buyers and
selling withdrawn prices without end are the only choices. Finishing the copy in hand would help where only the gap between releases is short. It was not built, since a node would then start a
revision after a `rollback` had withdrawn it, which is a wrong answer in place of a refusal.

**Test.** `TestFleetKeepsSellingThoughReleasesOutpaceItsCopies`, an expected failure.

**Second reading.** Only read. The proof covers only a copy that takes longer than the gap between releases plus 40 s. Below that, finishing the copy in hand is untried, not impossible: it would have to be given up after a `rollback`, and kept after an ordinary release.

**What that could gain.** An image is current when its copy begins, so with a release every *g* seconds it may be sold until *g* + 40 s after that. The next is whole two copies after it. A node therefore sells without a gap only if a copy takes at most *g*/2 + 20 s.
In the test that is 25 s, and 447 MB at 100 Mbit/s take 36 s, so no order of copies would pass it. Copies of between *g* and *g*/2 + 20 s remain untried.

**Third reading.** Run, in the test's fleet with other links, and counted from 50 s on. With a release every 10 s, 37% of buyers are lost at 200 Mbit/s, 36% at 300, where one copy takes 12 s, and none at 500 or more.
With one every 30 s, 17% are lost at 200 Mbit/s, and with one every 3 s, 0.5% at 1,000. So the milder cases are no milder, and the arithmetic above does not excuse them. Finishing the copy in hand was again not built, for lack of time.
It must never start a revision after a `deploy` or `rollback` has confirmed that no node serves it, so the commands would have to wait for such copies too.
