# J760: MySQL was known only by port 3306

**Showed.** Active Record took `GET_LOCK` at start-up, on MariaDB at port 24306. The deploy passed, and both clones said that they led while nobody had the lock. On port 3306 it was refused. Found by a tester of recent fixes.

**Cause.** Locks were looked for only on port 3306, and since [J621](bug-j621-rails-on-mysql.md) the agent's note excused a pool on any port.
The port also decided three other things: whether HikariCP or SQLAlchemy's ping vouches for a connection, whether a flood is warned of, and whether a timer's silent new connection is a call. So a job on another port was not seen.

**Fix.** The node knows MySQL by its greeting, and all four go by that. A note of Ruby's that a lock was asked for counts whatever the protocol.
The port remains only as a guess for a host that a timer calls and the parent never has.

**Test.** `TestMySQLIsKnownOnAnyPort`, whose lock and job both passed the deploy before. The tester's program is refused on both ports. The warning was run by hand; HikariCP and SQLAlchemy were not run against MySQL.

**Cost.** A server on another port now needs the same lines in its manifest as on 3306. MySQL inside a tunnel that begins with TLS is not recognised on any port.

**Second reading.** A tester ran MariaDB on another port on a local cluster, before and after the fix. HikariCP, Active Record, and SQLAlchemy with PyMySQL or mysqlclient deploy and answer as before.
The cost showed once: a timer that only checks a pinging pool had a warning, and is now refused until `background_hosts` lists the host, as on 3306.
The changed tests are as strict as before. They passed one run, and reading them showed no likely failure by chance.
