# T15: nodes that stopped together ended callees beside their callers

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** Three nodes got SIGTERM at once. The shop's hook got 429, and 20 of 20 orders were lost.

**Cause.** Each node took the others for successors and drained, which ends all its instances at once. No node knew of callers on another.

**Fix.** A node whose successors stop too gives its drain up, and waits for the callers on all stopping nodes. See [the order of a
stop](../decisions/order-of-a-stop.md).

**Test.** `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops`.

**Cost.** Stopping nodes ask each other for their instances, if any function has `calls`.
