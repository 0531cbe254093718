# G14: under a wrapper of the SQL driver, idle connections kept the node's sessions

**How it showed.** With otelsql or sqldb-logger, four instances held all of a node's sessions, and requests to the others failed after 5 s.

**Cause.** Sessions went back only in `IsValid`, which those wrappers do not pass on.

**Fix.** Until `IsValid` has reached it once, a connection gives its session back by itself when a statement, its rows or a transaction end. It learns from the stack whether a `sql.Conn` has it, and then keeps the session, as it does if it cannot tell.

**Test.** `TestIdleConnectionOfAWrappedDriverHoldsNoSession`.

**Cost and limits.** One walk of the stack for each statement under such a wrapper, and for a connection's first otherwise. A driver is not told when a `sql.Conn` is closed, so under such a wrapper that session was kept until [J6](bug-j6-closed-conn-of-a-wrapped-driver.md) was fixed.

**Second reading.** Ran otelsql with inserts, reloads and queues, on one instance each; every row arrived. The rest was only read.
