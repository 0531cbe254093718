# J191 (open in part): a sleep until a sale's opening ends as a life begins

**How it shows.** An hourly loop asks a host, and then sleeps until a time twenty minutes ahead. A new life opened the sale at once.

**Cause.** The second fix for [G10](bug-g10-reload-with-jitter.md) cuts short a long pause that follows a successful call. A timer does not show whether it was given a length or a time.

**Fix.** A timer that ends within 25 ms of a whole minute is left alone.

**Tests.** `TestSleepUntilAWholeMinuteThatAHostGaveLasts`, which failed before, and `TestSleepUntilAnyMomentThatAHostGaveLasts`, an expected failure.

**Cost, and what is left.** A sleep until any other time still ends early. A mere pause of that kind is taken for a time in about one life in 1,200, which then serves before it has reloaded, as every life did before that fix.
