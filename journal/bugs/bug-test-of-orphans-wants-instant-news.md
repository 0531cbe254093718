# A test of orphans wanted the news of a death to take no time

**How it showed.** `TestHundredsOfOrphansAreRescuedByAnotherHolder` failed once in CI. A request that was sent just after the parent was killed got `node_lost` 4 ms later.
The test allowed that code only for requests sent before the kill.

**Cause,** by reading, as it was not reproduced. The gateway forwarded the request to the parent before the end of their connection had reached it. The link model delays that end, as a network does.
No gateway can do better, so the test was wrong.

| Option | |
|---|---|
| Allow 100 ms more | A looser limit, and still a matter of chance |
| Keep requests off the parent | Another workload, which no longer shows that gateways stop using a dead node |
| **Allow it only until that gateway has reported a loss** | Chosen. It follows from cause and effect, and needs no time |

That alone would pass a gateway that notices the end only at its next write. `TestNoCallIsSentOnceAPeersEndHasArrived` closes the gap, on a clock that stands still.
A second reading found that this covers the mesh but not a whole gateway, so the allowance also ends 250 ms after the kill.
