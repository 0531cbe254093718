# J773: the advice for undoing a server's refresh brought back older code

**How it showed.** After two deploys, `snapshot` said that a plain `rollback` takes it back. That put the first deploy on sale. Found by a tester of the operator's tools.

**Cause.** A revision counted as a refresh only if it had a patch, and a server from a folder has none.

**Fix.** It counts as one if its code came with another revision. `snapshot` always names the revision to return to, and `revisions` notes the refresh.

**Test.** `TestServersRefreshNamesTheRevisionThatUndoesIt`. The case that first showed it was run again on real nodes, and passed.

**Cost.** None.

**Second reading.** A tester ran it on real nodes: two refreshes in a row, one after a rollback, and one with half of the traffic. Each named the right revision. Nothing was found, and the new test passed five times.
