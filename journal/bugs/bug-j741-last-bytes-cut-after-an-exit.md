# J741: what a server wrote before it exited was cut off, with a clean end

**Seen.** Found by a tester of the clients and connectors. On SIGTERM a server wrote 10,000 lines to a collector behind 4 Mbit/s, closed and exited. After a deploy the collector had 7,222 and a clean end, and nothing was logged.
After a clean stop of the node it had about 3,500, even at 9 Mbit/s.

**Cause.** The sockets between a server and the relay take megabytes at once, so the write returns early. The relay closed every connection 2 s after its instance ended, and a stopping node did not wait at all.

**Fix.** An instance's end now counts as the server's close, after which the relay goes on while the host takes bytes. A stopping node enlarges the outer sockets' buffers, so that the kernel has everything and
sends it without the node. It also waits up to 10 s for hosts that are taking it, since a container's network ends with the node. Whatever is still cut, at that bound or after a stall of 30 s, is reset and logged.

**Tests.** `TestWhatAServerWroteOutlastsItsInstance` and `TestWhatAServerWroteOutlastsItsNodesStop` failed before. `TestWhatAStopMustCutIsResetAndLogged` shows the bound.

**Cost.** A stop can take 10 s longer, so the systemd unit allows 75 s in place of 60. An ended instance's network lasts as long as its connections. A node that is killed still loses what it had.

**Second reading.** A tester reran the node's stop, and got all 10,000 lines three times. After an exit and after a stop, 2 MB also reached slow hosts, with and without a limit, and one that had closed its own half.
A host that stalled for 45 s after an exit was reset, and that was logged; under a limit it got everything. Only read: a stop neither waits for nor logs a host that has taken nothing for a second, once the kernel has all the bytes.
The tests passed four times on overloaded cores. By its code the first could fail by chance, since its 0.3 s for a write also bound its `connect`.
