# K32: a flood costs buyers some of their requests

Open. Found by a model attacking [fair admission](../decisions/fair-admission.md): buyers lost up to 12%.

**Cause.** A client goes first only if it holds over an eighth of the budget. More than eight addresses can share a flood.

**Why it stays.** The address is all that the gateway knows of a client. For any share, enough addresses each stay below it, and
then look like buyers. A smaller share refuses buyers behind one address sooner. A node that is short of processor time also pays
for a request before it knows whose it is.

**Test.** `TestBuyerIsServedBesideAFloodFromManyAddresses`, an expected failure, on the budget alone.
