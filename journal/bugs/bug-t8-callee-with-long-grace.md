# T8: a callee with a long grace ended before its callers

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** The last node stopped. Its callee had `grace: 20s`, the shop's flush hook got 429, and 20 of 20 orders were lost.

**Cause.** A whole chain had to fit in one function's longest grace.

**Fix.** A callee always waits for all that can reach it, and each link has its own limit. See [the order of a
stop](../decisions/order-of-a-stop.md).

**Test.** `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops`.

**Cost.** A chain's stop may take the sum of its graces, so the systemd unit allows 5 minutes.
