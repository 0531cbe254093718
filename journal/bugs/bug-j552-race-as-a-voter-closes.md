# J552: a data race as a voter closed

**How it showed.** The race detector reported it in a node that was stopped under load. No wrong behaviour was seen.

**Cause.** A connection from another voter read the number of the folder's descriptor, to name a socket, while `Close` closed it.

**Fix.** The number is read under the file's own lock, and a closed folder gives a path that does not exist.

**Test.** `TestSocketIsNamedWhileTheFolderCloses`, which fails without the fix only under `-race`.

**Second reading.** Read, and its test passed under `-race`. `make test` does not run it so, since that build took 51 s with an empty cache on four busy cores (5 s with a full one).
