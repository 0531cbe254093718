# N12: the callees' idle reserve kept the checkout's room

**Found by** a model testing the planners from outside.

**How it showed.** After the busiest of three sites died, 35% of the checkouts were lost from then on. The checkout had 12 instances
and needed 20, and its half-idle callees had 24.

**Cause.** The reserve for a lost site counted as need, so equals got a third of the room each. So did the calls that a callee was
foreseen to get, from the very requests that its caller had to refuse.

**Fix.** [Claims have kinds](../decisions/typed-claims.md). The reserve gets only room that nobody needs, and a forecast takes
nothing from an equal's present demand. Rights go to every site's demand before any reserve. Ranking the reserve alone was not
enough: three of four seeds still lost 17% to 35%.

**Tests.** `TestReserveForALostSiteTakesNoRoomFromBuyers`.

**Cost.** A full site has no reserve for a second loss.
