# F8: starting a subprocess killed a server that used half its limit

**Seen.** `execFile` or a fork ended a server of 275 MB with a limit of 512.

**Cause.** Each process's resident size was added up, so a child counted as a second copy.

**Fix.** With several processes, each counts its share of a page (`Pss_Anon`), and one that runs in its parent's memory counts nothing. A reading over the limit is taken again before the kill.

**Test.** `TestChildDoesNotCountAsACopyOfItsParent`, with `fork` and `posix_spawn`.

**Cost, and what is left.** Shares take a walk of the page tables. That is done every 2 s, when sizes change by 8 MB, and before a kill, so copying by a child can be seen 2 s late. The cgroup bounds it meanwhile.

**Second reading.** Ran the reproduction, and Node.js and PHP servers that start a subprocess for each of 1,200 requests. The measure held; their orphans did not (see F28).
