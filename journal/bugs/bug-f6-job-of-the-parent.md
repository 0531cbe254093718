# F6: every clone did the job that the parent had taken

**Showed.** A consumer slept between taking a job and sending its refund, and the checkpoint fell there. The refund was sent nine times.

**Cause.** A sleep looks like rest, and the host had to be under `background_hosts` anyway.

**Fix, by refusal.** If a trial clone makes a call with an effect while no request is open, the server is started and checkpointed a second time, with no warm-up. Whatever two clones of the first
send alike, and a clone of the second does not, refuses the deploy (`preflight.CheckLeftovers`). The second start runs between the two clones, so a time in the call cannot look like that.
A read counts if it names something that the parent's real ending wrote to. A call that cannot be read is refused as it is. The job is [still done, once](bug-f1-trial-clones-were-killed.md).

**Test.** `TestJobThatTheParentTookIsDoneOnce`, also for a server that has followed the advice.

**Cost.** A second start and checkpoint for a server with such calls. Reports that hold a replica's id or its counters, and any under TLS, now need their host under `repeating_jobs`.
SQLAlchemy's goodbye under TLS was at first refused as such a call, since it takes two records; the stand-in now allows for that.
A job is not seen if its first call goes under TLS to a host that is excused as a reload, or if it only sends `GET`s and ignores SIGTERM.

**Second reading.** Ran. A job whose next call is `GET /order/7`, in a server that ignores SIGTERM, passed; such reads are now compared with the second start too, and what remains is J140, since an id in a query cannot be told from a reload's cursor. ioredis's `quit()` under TLS would have been refused as a job, and is now known by its length (`TestClientThatOnlyReconnectsOrQuitsUnderTLSNeedsNoExcuse`).
