# V3: a revoked token's attempts left no entry once its name was used again

**Found by** a model testing the operator's tools from outside.

**How it showed.** Three refused commands of the former `ci` gave no entry.

**Cause.** The new record replaced the old, so the token became unknown. Only changes of unknown tokens were recorded, and a command
stops at its first ping.

**Fix.** A record keeps the hashes of the last eight tokens of its name. An unknown token's ping is recorded as `connect`.

**Test.** `TestAuditLogHasEveryUseOfATokenThatHasEnded`.

**Cost, and what failed.** Up to 540 bytes for each token. The entry does not say which command it was. A valid token's command that is
refused at a read, as `rehearse` of another function is, still has none.
