# M14: a renewal was published though a name had not resolved

**Found by.** A model testing releases and renewals from outside.

**Seen.** A host under a wildcard stopped resolving. The server went on with no list, and its renewal was published.

**Cause.** Only failed dials were noted, and a failed lookup leads to none.

**Fix.** Lookups of every kind go into [the record of a start](../decisions/evidence-for-unwatched-starts.md).

**Test.** `TestLookupThatFailsIsOnRecord`.

**Cost, and what is left.** None was measured.
