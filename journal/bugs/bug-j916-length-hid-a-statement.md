# J916: a query's length could hide what it does

**Seen.** A server whose midnight job sent PostgreSQL an `INSERT` of 65 characters deployed. A developer found it while testing [J915](bug-j915-daily-write-beside-a-frequent-one.md)'s fix with psycopg2.

**Cause.** A deploy looked for a statement's first word in the bytes as they were sent. In a simple query the message's length comes just before that word, and for 63 of 256 lengths its last byte is a letter, a digit or `_`.
Such a read or write passed for a check of the connection, in the rules about jobs and about what a hook loads.

**Fix.** The lengths are blanked first.

**Test.** `TestLengthOfAQueryDoesNotHideWhatItDoes`, which failed before.

**Cost.** A server that passed only by a statement's length is now judged as others are. The kinds of call that a snapshot stores never depended on it.

**Second reading.** A tester found that a daily reload which begins with `SELECT set_config('TimeZone', 'UTC', false)` was now refused, in 3 of 3 deploys, since any statement that only calls a function counted as a write. A shorter one had always been.
`set_config` now counts as a read (`TestSetConfigIsNoWrite`, which failed before). It is not taken for a check of the connection, which would hide a midnight job that begins with it.
A lone `DELETE` of 64 characters every 24 hours is now refused too, as the fix intends.
