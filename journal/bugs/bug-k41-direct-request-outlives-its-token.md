# K41: a revoked token's direct request stayed open

**Found by** a model reproducing what the documents admitted.

**How it showed.** It ended 7.9 s after `revoke`, with its handler.

**Cause.** On its own node the call waited for the instance, and a server need not notice a hang-up.

**Fix.** The call returns when its context ends, as one through another node does.

**Test.** `TestDirectRequestEndsWithItsTokenOnItsOwnNodeToo`.

**Cost, and what failed.** Nothing. The handler may still run on, as for any client that has left.
