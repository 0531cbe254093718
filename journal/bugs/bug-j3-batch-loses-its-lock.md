# J3: a lock in a batch that was given to the pool reported success, and held nothing

**How it showed.** `pg_try_advisory_lock` or `set_config(…, false)` was refused as a lone statement, but not in a `pgx.Batch`.

**Cause.** `guard.TraceBatchStart` did not look at the statements.

**Fix.** A batch that is given to the pool is refused if it ends with such a statement, or takes a session's lock and does not release it. Statements may still prepare the session for later ones of the same batch.

**Test.** `TestBatchThatWouldLoseItsStateIsRefused`.

**Cost and limits.** None.

**Second reading.** Read the code and ran its test; found nothing.
