# G4: a clone ran out of memory before it was reborn

**How it showed.** With a 4 MB buffer for each request that was hardly written to, or with a low `memory_limit_mb`, instances crashed and
took hundreds of receipts with them.

**Cause.** Rebirth counted written pages, and the limit counts addresses.

**Fix.** A life is also worn once its linear memory has grown halfway from its size at birth to the limit, whether a request or background
work grew it.

**Tests.** `TestLifeEndsBeforeItsMemoryDoes`.

**Cost and limits.** Such programs are reborn more often. A single request that takes over half of that room can still crash its instance.

**Second reading.** Read the code and ran its test; found nothing.
