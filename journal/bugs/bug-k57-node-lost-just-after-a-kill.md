# K57: the orphans' test allows `node_lost` just after the kill

**Found by** a model that read the tests which had been eased after failures.

**Verdict.** A model that had not written a6d53bf4 and f3373881 read them, and they stay.

The first `TestHundredsOfOrphansAreRescuedByAnotherHolder` wanted no request lost that was sent after the instant of the kill. No
gateway can know of a death before the connection's end has crossed the link. A request that it has written by then may have run,
so `node_lost` is the right answer.

The allowance ends at each gateway's first `node_lost`, and after 250 ms at the latest. So a gateway fails the test if it goes on
sending once it knows, or learns only by the mesh's timeout of 2 s. `TestNoCallIsSentOnceAPeersEndHasArrived` allows no time at all,
on a clock that stands still.
