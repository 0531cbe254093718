# F20: a cache that follows Redis messages kept the deploy's price

**Showed.** New clones had missed a published change, and 156 of 200 answers were old.

**Cause.** Only `LISTEN` was refused, and any hook lifted that.

**Fix, by refusal.** A subscription is refused too, if the parent asked any host for data. One that has loaded nothing only passes messages on, and is warned of.
Under TLS either is inferred: the server opens its connection again unasked, and its memory holds the statement, or the command or its reply.
A hook lifts this, and the other refusals of old data, only if a trial clone is seen to ask for data as it starts. `stale_hosts` excuses a host.

**Test.** `TestCacheThatFollowsMessagesIsReloaded`.

**Cost.** A server that relays messages, and also reads a database as it starts, needs the key.

**Second reading.** Only read, but for ioredis under TLS with no subscription, which is not taken for a subscriber. A subscriber that paused over 100 ms before it reconnected would have been missed, and now has 2 s.
