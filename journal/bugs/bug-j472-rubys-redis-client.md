# J472: Ruby's Redis client was refused, though it replaces a dead connection

**Showed.** Sinatra with a pool of `redis` clients under TLS was refused with "did not replace them all". With `checked_connections` it gave no failure.

**Cause.** The client was not a known one, and a trial clone still had some of the old sockets.

**Fix.** It is known now. It tries once more on a new connection.

**Test.** `TestRubysRedisClientNeedsNoExcuse`.

**Cost.** With `reconnect_attempts: 0` it passes too, unless the sample uses it. Each old connection then fails once.

**Second reading.** Run: a subscription is refused, and `WATCH` with `MULTI` works. The cost above was a 500 that the fix had let in, and the gem excused every other host under TLS too. Both are fixed as [J620](bug-j620-rubys-redis-excused-too-much.md).
