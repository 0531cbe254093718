# H4: a clone's empty files made its node run out of memory

**How it showed.** 20,000 files in a folder 1,000 deep took the node past 2 GB.

**Cause.** The node keeps each file's whole path, to warn of files that requests write.

**Fix.** Every walk of a server's files has a budget for the bytes and steps of its paths: 2 MB for a running clone, and 128 MB for a deploy, which is refused beyond that.

**Test.** `TestNodeKeepsABoundedListOfAServersFiles`.

**Cost and limits.** A clone that passes its budget gets the warning without names. One that is born beyond it is watched only in part. The same 128 MB bound a function's folder.

**Second reading.** Ran the reproduction and read `Walk`; nothing found.
