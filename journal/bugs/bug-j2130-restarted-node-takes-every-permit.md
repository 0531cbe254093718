# J2130: a restarted node takes all of the fleet's connection permits, and uses none

Found by a model testing `connection_limits` from outside. It came with 05e09386, which narrowed K75.

**Steps.** On three nodes, a shop has a limit of 6 connections to PostgreSQL. A second server, with no limit, runs eight long reports there on one
node. Kill that node while it sells, and start it again. From 8 to 23 s later every purchase fails on all three nodes, with "the fleet has as
many connections open to it as connection_limits allows". The shop has no connection at all. That was so in four of five runs. With no reports,
or with a219218a, all of 680 purchases succeed.

**Promise.** Only functions that limit a host share its limit, and a dead node keeps just its own permits (docs/servers.md). One node's death
does not stop the others' sales.

**Cause.** `Limiter.inherit` adds every half-closed socket to the host to `inUse`, however few permits the node's earlier process held, and
whoever had opened them. `need` is then above the limit, so `tend` takes each permit that another node returns. `grant` gives none out, as
`inUse` is above `usable`. By reading, that lasts until the statements end or the kernel forgets the sockets, after a minute. The same would follow from
another program on the machine, or from two limited names with one address.

**Fix.** It counts no more of them than the permits that it held.

**Test.** `TestRestartedNodeKeepsNoMorePermitsThanItHad`.
