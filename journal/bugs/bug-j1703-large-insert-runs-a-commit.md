# J1703: behind PgBouncer, with `describe_exec`, an `INSERT` of over 1 MB succeeds and writes nothing

Found by a model testing the fixes from outside. It is a regression. The address has `default_query_exec_mode=describe_exec`, and
the function gives `db.Query` an `INSERT ... RETURNING id` of 25,000 rows, in 1.3 MB of text with no arguments. There is no error, and no row
is stored, in session and in transaction mode. At 675cce2a, or with 15,000 rows, all are.

**Promise.** Arguments, results and errors are pgx's, and `default_query_exec_mode` is obeyed.

**Cause.** `escort.read` keeps no copy of a `Parse` above `maxMessageBytes`, and such a text always brings a hold. The hold's release is an
unnamed `COMMIT`, which takes the place of the guest's statement. The guest's `Bind` then runs that `COMMIT`.

**Fix.** Behind a pooler the node keeps an unnamed `Parse` of up to 64 MB. The release also closes its own statement, so any `Bind` that the node has not provided for fails.

**Test.** `TestLongStatementThatWasDescribedIsRunBehindAPooler`.
