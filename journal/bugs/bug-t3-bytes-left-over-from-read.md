# T3: clones read the same first bytes from `math/rand.Read`

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** After `init` had read 8 bytes, 8 clones made the same code of 6.

**Cause.** A `Rand` keeps up to 6 unread bytes. They were dropped only for one kind of source, and only if it had not drawn since.

**Fix.** The `Rand` notes the generation of those bytes itself. A function gets the fix when it is next built.

**Test.** `TestBytesLeftOverFromAReadAtStartUpReachNoClone`.

**Cost, and what failed.** Nothing.
