# G8: a reload that met a lock timeout brought back the deploy's price

**How it showed.** While a migration locked the table, reloads got 55P03, and a third of the buyers got the deploy's price.

**Cause.** Only a list of SQLSTATE classes counted as failures, and an error was missed if its answer began inside a message.

**Fix.** `pgpool.Statements` follows each loan's stream while a life catches up. Every error counts, but for two that answer what the statement asked: a broken constraint, and a lock that `NOWAIT` only tried. The same text with the same arguments makes a failure good, so a retry after 40001 does not fail the start.

**Test.** `TestFaultsAreToldFromRefusalsOfData`, which used to expect 55P03 to pass, and `TestCallsToHostsAndDatabases`.

**Cost and limits.** Availability: a timer whose statement raises an error on purpose in every round now keeps lives from starting, and the deploy's trial says so.

**Second reading.** Read the code and ran its tests; found nothing. The changed test is stricter than the one before.
