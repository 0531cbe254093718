# J762: a client vouched for other hosts with the same port

**Showed.** A server made one `requests.get` to a host, and kept a bare TLS connection to another with the same port. The deploy passed, and that connection failed in every clone. Found by a tester of recent fixes.

**Cause.** The notes of [J680](bug-j680-redis-py-excused-other-hosts.md) had only the port. So had Ruby's.

**Fix.** Both agents note the host too. It counts by its name, or by the address that this has for the server.

**Test.** A second host with the same port in `TestPythonsClientsVouchForTheirOwnPorts` and `TestRubysRedisClientVouchesForItsOwnConnections`. Both deployed before. The tester's program is refused.

**Cost.** A client that is given one name and led to another host, as by a resolver of its own, needs a sample that uses it, or `checked_connections`.

**Second reading.** A tester ran Python's and Ruby's clients on a local cluster, before and after the fix. Names in capitals, with a last dot or under a wildcard, an address that the program looked up, and a list of hosts for `pg` all still deploy.
Two faults came with the fix, both for a connection of `pg`'s that has a `hostaddr` and another `host`, whose note led to no host. Active Record alone was refused for a lock that it never took, even with a sample that uses it.
And beside Active Record's own note, a lock on such a connection passed the deploy, so that a clone led without it. The changed tests only gain cases, and passed one run.

**Both mended.** A note on a connection of `pg`'s now has the address that it went to (two cases of `TestActiveRecordVouchesForItsOwnConnections`). The tester's programs were then refused and deployed rightly.

**Third reading.** A tester ran Active Record on a local cluster, with a `hostaddr`, names, a wildcard, a list of hosts and workers, and found no fault. Seven harmless programs deployed and answered, and six with a lock on a bare connection were refused. The new test cases were only read.
