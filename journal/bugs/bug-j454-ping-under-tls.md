# J454: a timer that only pings under TLS is refused

**Seen.** node-redis with `pingInterval` and TLS needs its host under `background_hosts` and `stale_hosts`. With those it sold rightly.

**Cause.** A deploy holds back a timer's calls, and cannot read this one.

**Not fixed, and no code was tried.** The record has the length of `QUIT`, which a deploy lets through at the end. But the stand-in has no keys, and cannot answer it.
A timer that pings and then reloads, or takes a job, shows the same one record, and must be refused. Telling the two apart needs the real host, or an agent that knows the library.

**Test.** `TestClientThatOnlyPingsUnderTLSNeedsNoExcuse`, expected to fail.

**Second reading.** Fixed for Node.js, whose agent sees the text before TLS does: in a trial clone whose calls are held back it answers `PING` itself, so a command that follows is still seen and refused (`TestNodesPingUnderTLSNeedsNoExcuse`, seen to fail first).
Other languages keep the expected failure; there was no time for their agents.

**Fixed for redis-py too,** in the same way, with and without asyncio. Two cases of `TestPythonsClientsVouchForTheirOwnPorts` failed first, and two more show that a command after the ping is still refused.

**Given up** on a fix for every client, after a run. Letting a record of that length through cured the expected failure, and also passed a timer that pings and then sends a command, which is refused today. Both show that one record.
Each further client would need a patch of its own, and none was built.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. The check is gone. Under `clone:` its connection needs `checked_connections` and `background_hosts`, as any other does, and one refusal says so.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
