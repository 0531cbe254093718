# J1571: within a transaction, a statement's description outlasted a query that changed the `search_path`

**Found by** a model reading the fix of [T1](bug-t1-descriptions-outlive-the-schema.md).

**How it showed.** A transaction inserted a sale, ran `SELECT set_config('search_path', ...)`, and inserted 19.99 with the same text into another schema's `numeric` column. It stored 19.

**Cause.** Descriptions were kept after any read or write of rows, though those can call a function that changes settings or tables.

**Fix.** A description is used again only if the transaction repeats its statement at once. A function gets the fix when it is next built.

**Test.** `TestTransactionFollowsAQueryThatChangesItsSearchPath`.

**Cost.** A round trip for each statement of a loop that alternates between several.
