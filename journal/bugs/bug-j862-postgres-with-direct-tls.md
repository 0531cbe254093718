# J862: PostgreSQL with direct TLS was not known for PostgreSQL

**How it showed.** A server that held an advisory lock on such a connection (`sslnegotiation=direct`, since PostgreSQL 17) passed its deploy, and no clone had the lock. Reported by a second reader.
By reading, a `LISTEN` was missed too, pools that check their connections were not recognised, and a server's reset freed a place under `connection_limits` at once.

**Cause.** The relay knew PostgreSQL by its first message in the clear, which such a client leaves out.

**Fix.** It also knows the name `postgresql` in the client's hello, without which the database refuses direct TLS. The connection is then judged like any other to PostgreSQL under TLS.

**Tests.** A case each of `TestLockThatTLSHidesIsRefused` and `TestOnlyADatabaseGetsAServersResetAsACleanEnd`, seen to fail. Their hellos are OpenSSL's and Go's. No real PostgreSQL 17 was run.

**Cost.** Such a server is refused if it has a statement for a session's lock, as it is with the usual TLS.
