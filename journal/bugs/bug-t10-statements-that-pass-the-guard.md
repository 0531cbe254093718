# T10: statements that leave a lock or a temporary table were undone in silence

**Found by** a model testing Go functions and their connectors from outside.

**How it showed.** A lock in the middle of a text or in a `DO` block, `SELECT INTO TEMP` and a table in `pg_temp` all succeeded, and
were gone at once.

**Cause.** The guard read only the last statement, skipped `DO` blocks, and knew few forms.

**Fix.** It follows locks through the whole text, with the code that a batch uses, and knows the other forms and quotes.

**Test.** `TestLeavesState`.

**Cost, and what failed.** Asking the session would be surer, but can come only after the statement has run and committed, when an
error would mislead. `SET search_path = x; SELECT 1` is still accepted, as a setting for the statement after it.
