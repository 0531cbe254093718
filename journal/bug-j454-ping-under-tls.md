# J454: a timer that only pings under TLS is refused (open)

**Seen.** node-redis with `pingInterval` and TLS needs its host under `background_hosts` and `stale_hosts`. With those it sold rightly.

**Cause.** A deploy holds back a timer's calls, and cannot read this one.

**Not fixed, and no code was tried.** The record has the length of `QUIT`, which a deploy lets through at the end. But the stand-in has no keys, and cannot answer it.
A timer that pings and then reloads, or takes a job, shows the same one record, and must be refused. Telling the two apart needs the real host, or an agent that knows the library.

**Test.** `TestClientThatOnlyPingsUnderTLSNeedsNoExcuse`, expected to fail.

**Second reading.** Only read, and again no code was tried, for lack of time. The argument holds for the wire alone; Node's agent could skip the ping in trial clones, as Java's and Ruby's skip their pools' chores.
