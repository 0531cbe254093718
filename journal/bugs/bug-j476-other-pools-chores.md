# J476: the chores of other pools under TLS are refused

**Shows.** Mojolicious's prefork server with Mojo::Pg under TLS needs `background_hosts` and `stale_hosts`. Its manager replaces the workers in a clone of an old snapshot, and each frees its prepared statements as it leaves.
So does any pool that fills or checks itself by a timer, other than those of [J470](bug-j470-pools-chores-under-tls.md). With those lines, the answers were right.

**Why it is open.** From outside, such a call has the form of a short reload, so each library needs a patch of its own. Mojolicious's part has since been fixed, as [J623](bug-j623-mojolicious-replaces-its-workers.md).
Reading the text at `SSL_write` was only thought through: a preloaded function cannot tell which of a process's copies of OpenSSL to call.

**Test.** `TestOtherPoolsChoresUnderTLSNeedNoExcuse`, an expected failure.

**Second reading.** Mojolicious needed no patch of its pool, only to keep its workers, and now deploys plainly (run). No general fix was tried for the rest: a held-back call gets no further than its hello, which is the same for a pool and for a reload.

**Given up** on a fix for every pool, after a run. A Ruby timer that only connects and one that connects and reloads sent the stand-in the same eight bytes, PostgreSQL's request for TLS. Letting those through passed both, so the reload went unseen.
Each further pool would need a patch of its own, and none was built.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. The check is gone. Under `clone:` the host needs `warmup_hosts` and `background_hosts`, as for any timer that connects.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
