# F11: clones served while `ready` said 503

**Showed.** ioredis reconnects after a pause, and the health check said so. Every buyer who reached a new clone got 500.

**Cause.** Only the parent was asked at `ready`. A clone that waits on a timer looks at rest.

**Fix.** After its hook and its overdue timers a clone is asked at `ready` until it says so, for 20 s at most. If it had to be asked again it comes to rest once more.

**Test.** `TestCloneServesOnlyOnceItSaysThatItIsReady`.

**Cost.** One more request in each clone's start. A health check that calls a database does so for each clone.

**Second reading.** Ran Fastify with Sequelize and ioredis under TLS, whose health check gives 503 while ioredis reconnects. Three clones answered every request.
