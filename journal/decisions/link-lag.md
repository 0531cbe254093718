# A slow link gets less

**Problem.** In `hard/slow-uplink-12` the queue stands in the network. The peers quoted no wait, so nothing was refused, and answers came after ten seconds
for a deadline of 250 ms. The receiver started the budget on arrival, and ran them all.

**Decision** (e45cebd0, 743cfc33). The mesh measures *lag*: how much longer than at best a message took to begin to arrive.

- A call's number is its sender's age. The least difference from the receiver's own age stands for no lag. A clock that drifts or stands still would pass for
  lag for ever, so a lagging call brings a ping, whose answer bounds the difference. A wrong lag can only refuse a request that has not run.
- The receiver takes the lag from the budget, and refuses a request that has none left.
- It says how long it held the call. So the sender knows the lag of both ways by its own clock, adds that to the quote, and narrows a window when it is over a fifth of the deadline.

Older nodes take the number for any other and ignore the rest, so the protocol keeps its version. A large message's own transfer is no lag, or a
function with large bodies would always be refused.

| Option | Lost, % | p99, ms |
|---|---|---|
| Before, real | 22.9 | about 10,000 |
| **As built, real**, three runs | **12.2, 12.4, 12.6** | **158 to 184** |
| Simulated, narrowing at a third of the deadline | 11.7 to 12.3 | 220 to 230 |
| At a quarter | 11.4 to 12.2 | 199 to 217 |
| At a sixth | 11.3 to 12.0 | 159 to 176 |
| At a quarter, with the lag left out of the quote | 11.8 to 13.5 | 192 to 248 |

The real runs narrowed at a fifth. A lower threshold does better here, but a starved reader shows as lag too, and should not close windows early.

A trial narrowed the window on any reply that came 60 ms later than foretold, and lost 11.3%. It needs no change to the mesh. But it cannot tell a slow link from
a slow request, and a node with no instance does not know how long requests take. So it was not taken.
