# J470: a pool's chores under TLS were refused as a job and as a reload

**Showed.** Under TLS, servers with HikariCP, with pgxpool and a minimum, and with Rails were each refused twice, and needed `background_hosts` and `stale_hosts`. With those they answered rightly, so they were not at risk.

**Cause.** With timers due, a pool retires its connections and opens others, and Active Record frees its prepared statements. A node sees only that something was sent.
Java's goodbye under TLS 1.3 is also 123 bytes long, where 80 were allowed.

**Fix.** In a trial clone whose timers are due, and nowhere else, known pools skip their chores. Java's agent patches HikariCP, Commons Pool 2, Tomcat's pool and c3p0, and Ruby's changes Active Record's pools.
In a Go program the node overwrites the start of pgxpool's `checkMinConns`. A timer that borrows a connection still makes its call, and is judged as before. If a patch does not fit, the old refusal stays.
Java's goodbye is known by its first record's length, and `DEALLOCATE` without TLS is upkeep.

**Test.** `TestPoolsChoresUnderTLSNeedNoExcuse`, against PostgreSQL, with a reload beside each pool that must still be refused; `TestWhatCannotBeToldApartIsWork`; `TestPostgresPoolsUpkeepIsNotWork`.
DBCP, c3p0 and Tomcat's pool were run only in [the hunt](../measurements/hunt-servers-java-ruby.md). HikariCP's keep-alive, from version 4 on, was not run, since Debian has 2.7.9.

**Cost.** Each class that a Java parent with `allow_hosts` loads passes through the agent. What a program does in a pool's callback for new connections is no longer seen as a timer's call.

**Second reading.** Run: HikariCP 4.0.3 and 6.0.0, built from their sources without metrics and with a keep-alive, deploy plainly and answer rightly, 6.0.0 on MariaDB too, and a reload beside it is refused. A program's own Commons Pool was held back as well, which hid a reload: [J622](bug-j622-reload-in-a-pool-of-objects.md). A pool's callback for new connections was only thought through: a clone runs it for each connection that it opens, as a replica does.
