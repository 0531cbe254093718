# K75: after a node's restart, a host has more connections than `connection_limits`

Open. This is the part of [J743](bug-j743-restart-forgets-held-connections.md) in which only the node restarts, found by a model testing the connectors.

**Cause.** The kernel closes a dead node's sockets, and the host has been sent their end. A host that is still running a statement
goes on counting the connection. Only the socket would show when it lets go.

**Narrowed.** A node that starts looks for sockets to its limited hosts that no process has, and whose host has yet to close them. Each keeps one of the permits that the node had in use until it goes.
J743 had dropped this for giving no bound, but it covers the usual case. Two real nodes were killed and started at once, with four connections to PostgreSQL under a limit of 4.

| The old connections run | Most at the host | First new connection |
|---|---|---|
| a statement of 25 s, before the change | 8 | after 3 s |
| a statement of 25 s | 4 | after 25 s |
| nothing | 4 | after 2 s |
| a statement of 100 s | 8 | after 61 s |
| one that sends a notice after 10 s | 8 | after 10 s |

**Cost.** New connections are refused while the host holds the old ones. That lasts a minute if it never closes them, and somewhat longer if it is out of reach. Another
program's half-closed connections to that host count too, as they do there, but only [up to those permits](bug-j2130-restarted-node-takes-every-permit.md).

**What stays open.** The kernel forgets such a socket after a minute, resets it when the host sends, and has none after a reboot or in a new container. Only a process that
keeps copies of the sockets could see more. But the shipped unit has `KillMode=mixed`, so systemd kills every process of a node that has died, and so does a container's end.
systemd's own store of descriptors could hold them under systemd alone, and was not tried. A fixed wait is too short for some statements, and refuses buyers after every restart.

**Tests.** `TestRestartedNodeKeepsThePlaceOfAConnectionUntilItsHostClosesIt` has the case that is fixed. In `TestRestartedNodeKeepsItsNewConnectionsWithinTheLimit`
the host now sends a notice first, and it reports what follows as an expected failure.
