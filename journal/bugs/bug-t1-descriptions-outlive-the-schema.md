# T1: a running instance cut writes down to a column's former type

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** After `integer` became `numeric`, 20 of 20 sales of 19.99 were stored as 19, even after the database had restarted.

**Cause.** pgx cached each statement's types on the function's connection. That holds no session, so nothing ever ended it or its
cache.

**Fix.** A description is used again only inside one transaction, whose locks keep others from changing its tables, and only until that
runs something other than a read or write of rows. See `sdk/postgres/descriptions.go`. A function gets the fix when it is next built.

**Test.** `TestWritesFollowAWidenedColumn`, in seven ways to write, and `TestTransactionFollowsItsOwnChangeOfTheSchema`.

**Cost, and what failed.** One more round trip for each statement with arguments or rows, but for repeats within a transaction. pgx's
mode `describe_exec` would be simpler, but it runs an unnamed statement from an earlier round trip, which behind a pooler may be
another client's. Keeping descriptions for a session's life would match plain pgx, which also cuts writes down until then.
