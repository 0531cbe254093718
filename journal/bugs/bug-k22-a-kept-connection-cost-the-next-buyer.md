# K22: one buyer's handler cost the next a 502 or a wait

**Found.** By a model trying the kept connections. The manual admitted it, and another model reproduced it.

**How it showed.** After a handler that destroyed its socket late, 4 of 5 orders got 502 and ran. After one that ended its answer
late, the next request waited 3 s.

**Cause.** The id that an answer returns shows whose it is, but not that its handler is done with the socket. No agent can tell
that, since a handler may keep any reference.

**Fix.** Each request has a connection of its own, unless the manifest sets `FORKTREE_KEEP_ALIVE: on`.

**Test.** `TestHandlerThatKeepsItsSocketCostsTheNextBuyerNothing`. The tests of kept connections now set that variable.

**Cost.** Node.js and Java servers pay for a connection with each request, as others do. That was measured earlier at 0.3 to 0.6 ms
of processor time, and not again.

**Since then.** That cost lost up to 42% of a sale. And an agent can tell after all, if the handler has only ever had a view of the
socket. Connections are used again [after a receipt](../decisions/receipts.md).
