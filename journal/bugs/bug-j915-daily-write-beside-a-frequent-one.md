# J915: a frequent write to a database hid a daily one

**Seen.** A server that wrote a heartbeat to Redis or PostgreSQL, and slept until midnight for another write there, deployed. Every clone that starts after that time runs the job. A developer found it while trying fixes for [J142](bug-j142-daily-job-of-a-server.md).

**Cause.** HTTP calls are told apart by their paths, but all writes to one database were of one kind. So the heartbeat showed that the kind is frequent.

**Fix, by refusal.** Where timers make several writes to a database, up to 16 are also followed one by one, by verb and table or by command and key. Such a write is refused only if it is over 12 hours away or comes again only after that long,
and its timer ends at the same moment after a second start. One that start-up makes too is left alone.

**Test.** `TestDailyWriteBesideAFrequentOneToItsDatabaseIsRefused`, which failed before. By hand, with psycopg2 and a real PostgreSQL beside a heartbeat: jobs 30 minutes, 2 and 18 hours away, one that polls the clock and one behind start-up's query are refused.
Writes at the top of each hour, every six hours, at fixed hours, a day or a week after each start, and to tables with random names deploy, as does a nightly reload.

**Cost.** A nightly write that may safely be repeated needs `repeating_jobs`, as it does with no heartbeat. A server with several such writes pays up to three more trial clones, and with a daily one some 25 s and a second start.
What is still hidden is part of J142.

**Second reading.** A tester ran servers with several timers on one database, with psycopg2 and node-postgres, and they deploy. On busy cores such deploys took 46 to 49 s in place of 15 to 20 s.
