# J762: a client vouched for other hosts with the same port

**Showed.** A server made one `requests.get` to a host, and kept a bare TLS connection to another with the same port. The deploy passed, and that connection failed in every clone. Found by a tester of recent fixes.

**Cause.** The notes of [J680](bug-j680-redis-py-excused-other-hosts.md) had only the port. So had Ruby's.

**Fix.** Both agents note the host too. It counts by its name, or by the address that this has for the server.

**Test.** A second host with the same port in `TestPythonsClientsVouchForTheirOwnPorts` and `TestRubysRedisClientVouchesForItsOwnConnections`. Both deployed before. The tester's program is refused.

**Cost.** A client that is given one name and led to another host, as by a resolver of its own, needs a sample that uses it, or `checked_connections`.
