# K48: a rehearsal went on after its token was revoked

**Found by.** A model that reproduced what the documents admitted.

**How it showed.** From 8 to 20 s after the revocation, gateways marked 222 requests.

**Cause.** A pass did not name its token, and the command ignored every failed reading.

**Fix.** A pass has its token's keyed hash among its signed claims, and a gateway looks that up in its catalog. The command stops at a 401,
with a run that is not valid.

**Test.** `TestARehearsalAndItsPassEndWithTheirToken`.

**Cost.** A node that is cut off from the catalog honours the pass until it hears of the revocation, or the pass runs out.
