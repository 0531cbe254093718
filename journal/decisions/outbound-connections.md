# Connections follow the calls that are open

**Problem.** A checkout that waits 200 to 1,000 ms for a payment provider failed in both runtimes at c10dbb62. With six nodes and
3,500 requests a second, so about 2,100 open calls, a Go function lost 96% and a cloned Go server 71 to 73%. A plain server lost nothing.

**The limit.** HTTP/1.1 needs a connection for each open call. While the call waits, it need cost nothing.

| Cause | Change |
|---|---|
| A Go function had 64 connections to a host on each node, which is 107 such checkouts a second | 1,024 to a host, and 4,096 in all. They open as calls need them |
| After a second, each of a server's connections read every descriptor of its instance, to copy the server's keep-alive settings. That was 71% of a node's CPU | See below |
| Each connection had two goroutines with timers, one of them at four ticks a second | One goroutine for each instance |
| A node opened its new instances' connections at 100 a second. Six new clones with 32 lanes would need two seconds. This was found by reading | Four connections for each open request never wait. They still use up turns, so pools that reconnect are paced as before |
| 256 connections from a server to a host, whatever its `concurrency` | Four for each lane, if that is more |

## Finding a server's socket

The kernel gives a socket's inode for its addresses, but only a listing of `/proc/PID/fd` leads from there to a descriptor.

| Option | |
|---|---|
| Stop copying the settings | The prototype: 0.05 and 2.8% lost. But a driver's own timeouts would no longer find a silent host |
| `sock_diag` alone | It shows that a keep-alive timer runs, but not its interval, its count or the user time-out. Not built |
| A BPF hook on `setsockopt` | It needs a cgroup for every cell, which a node may lack. Not built |
| **Copy only when the host is in doubt, through one index for the cell** | Chosen |

The kernel counts both timeouts from when they should have begun, so a late copy loses nothing. A host is in doubt when it has been silent for
a second, is being sent bytes again, or has stopped reading. So a connection whose host answers costs no listing at all, and all others of
an instance share at most one a second.

## Result

The same workload on 12 Xeon vCPUs, with a `concurrency` of 256 and a quota of 48. One run each. The earlier runs had six or seven cores, so
the CPU does not compare. The changes were not measured apart, but for the two prototypes.

| | c10dbb62 | Prototype | Now | Cores busy, generator and provider included |
|---|---|---|---|---|
| Go server | 71, 73% | 0.05, 2.8% with no copying | 0 of 51,505, in 1.5 GB | 4.6 |
| Go function, now with [lanes](go-lanes.md) | 96% | 28% with 1,024 connections, in 2,400 instances and 10.6 GB | 0 of 51,609, in 1.1 GB | 3.7 |

No buyer was charged twice.

**Wrong guess:** that 2,048 to a host could go with 4,096 in all. A function that makes a transport for each call then had its replaced
transports take all the room, which an existing test found.

**What is left.** A Go function's call takes about 150 µs in the node, half of it in the two goroutines that `net/http` has for a connection.
A client of our own could save some of that, but would have to repeat that package's rules for resending.
