# F21: each pooled connection failed a buyer in every clone

**Showed.** psycopg2's pool does not check its connections. Four ready clones gave 500 to 48 of 300 buyers, and the deploy had only warned.

**Fix, by refusal.** The last trial clone is looked at after its samples. A connection that it still holds refuses the deploy, unless it replaced others to that host without a failure,
or its hook or a timer reconnects. HTTP's are exempt, since web servers close idle ones all the time, and so are redis-py and HikariCP, which always check. `checked_connections` excuses a host.
Reviving the connections was not tried: the node would have to log in for the server, inside TLS.

**Test.** `TestConnectionThatACloneWouldUseUncheckedIsRefused`, with each of the three ways out.

**Cost.** A pool that does check needs a sample that uses it, or the key. A bare connection beside a checking pool to the same host passes.

**Second reading.** Ran pg, Knex, Sequelize, Sequel, PDO, Django, HikariCP, SQLAlchemy and pgx against PostgreSQL, mostly under TLS. SQLAlchemy with `pool_pre_ping`, pgxpool and `database/sql` were refused if the sample did not use them, and are now known (`TestPoolThatIsKnownToCheckItsConnectionsNeedsNoExcuse`), at the cost of a wrapper around each of SQLAlchemy's checkouts. A bare connection beside a pool looks like one of its idle ones from outside, and is J141.

**Third reading.** Only read. The exemption for pgx also passes a connection that was taken from the pool and kept, which belongs to J141.
