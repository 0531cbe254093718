# J620: Ruby's Redis client excused connections that fail in a clone

**Showed.** With `reconnect_attempts: 0` the deploy passed, and a clone's first command gave a 500. A bare connection under TLS to another host passed as well, if the gem was merely loaded.

**Cause.** [J472](bug-j472-rubys-redis-client.md) took the gem's name in memory for proof that every such connection is replaced.

**Fix.** Ruby's agent has each of the parent's clients drop its connection before its first command in a clone. It notes the port of each, and only those ports are excused.

**Test.** `TestRubysRedisClientVouchesForItsOwnConnections`, with redis 4.8. Version 6.0 was run from its source on a cluster, under TLS and Puma's workers.

**Cost.** One more method call for each command. Hosts that share a port share a verdict.

**Second reading.** A tester ran redis 4.8 on a cluster: under TLS with Puma's preloaded workers, `select` and Rails' cache store, and in the clear with `reconnect_attempts: 0`. Clones answered rightly when their first command was a `watch`, a pipeline or a blocking pop. Nothing was found.
