# F12: a call to a host on the server's own port reached the server

**Seen.** A server on all addresses answered its own call, and a held seat was called free. With the port allowed, the deploy or the lookup failed.

**Cause.** Hosts have addresses in the server's own network, so its listener covered them, and the relay's could not bind.

**Fix.** The relay listens out of the way. A BPF socket-lookup program (`egress/steer.go`) gives each connection to a host's address to that route's listener, and refuses it if there is none.
So an image on port 80 can now have `allow_hosts` without ports.

**Test.** `TestCallToAHostOnTheServersOwnPortNeverReachesTheServer`, from before the server listens and in clones.

**Cost, and what is left.** Unless all its `allow_hosts` are on loopback, a function needs nodes with BPF, and fails to start with an error that says so on others. An instance can have 4,096 routes. UDP is not steered.
A clone's start showed no difference beyond the noise: medians of 50 and 65 ms, without and with a host, against 59 and 65 before (41 starts each, on a busy machine).

**Second reading.** Ran the reproduction, and read the BPF program. `doctor` said nothing of BPF, and now loads the program and warns if it cannot (not run on a machine without BPF). Such a node still counts as fit, and its clones fail with an error that names BPF (read).
