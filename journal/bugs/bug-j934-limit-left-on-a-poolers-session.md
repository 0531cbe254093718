# J934: the limit on idle transactions stayed on a pooler's sessions

**How it showed.** Behind PgBouncer in transaction mode, other services' transactions were ended after a Go function's 20 s, and 117 of 200 of its own had no limit. Found by a tester.

**Cause.** The node set the limit for the session, which such a pooler gives to any client.

**Fix.** A pooler is told by the process id that it announces, which is not the server's. The node then sets nothing, and ends an idle transaction itself.

**Test.** `TestIdleLimitIsNotLeftOnAPoolersSession`, which fails without the fix.

**Cost.** [J954](bug-j954-frozen-node-behind-a-pooler.md).

**Second reading.** With PgBouncer in transaction mode, a tester saw no harm to other services.
