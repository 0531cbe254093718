# J250: a deploy that was then refused did the parent's job three times

**Seen.** A test that follows a refusal's advice counted the refunds of a worker whose queue has TLS. The first deploy was refused, rightly, and its job had been done three times.

**Cause.** The held-back call looked like [a reload under TLS](bug-f18-reload-under-tls.md), which a hook can excuse. So it was judged only after two trial clones had run with real calls, and each finished the job on SIGTERM.

**Fix.** If there is no hook, or it does not fail when no host can be reached, the refusal is certain, and comes before any trial clone's call is real. It now also says to start workers in the hook.

**Test.** `TestRefusedServerIsRightOnceItFollowsTheAdvice`, "a worker under TLS", which failed before.

**Cost.** None. With a hook that does fail, the trial clones run, which belongs to [J140](bug-j140-job-that-begins-with-a-read.md).

**Second reading.** Read, and its test was run: the early refusal has the condition of the later one, so it refuses no further server. The refusals of lock libraries and of Go's cron libraries now have tests that follow their advice too, with stand-ins for the libraries.
