# J161: a fleet that cannot copy a release in time refuses buyers (open)

**How it shows.** In the simulator, 12 nodes on 100 Mbit/s links get a new 600 MB image every 10 s. From 50 s on, 38% of the buyers are lost.

**Cause.** It is the price of [the 40 s limit](bug-b8-refreshes-outpace-a-copy.md). Before it, such nodes sold at old prices without end.
The simulator copies whole images. A real refresh sends a patch, so there only a node that has missed one needs the whole.

**What failed.** Letting every node copy at full speed from the start, or after 10 s, lost about as many: the links are the limit.

**Test.** `TestFleetKeepsSellingThoughReleasesOutpaceItsCopies`, an expected failure.
