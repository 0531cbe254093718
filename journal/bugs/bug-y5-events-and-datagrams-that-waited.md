# Y5: a clone lost the inotify events and UDP datagrams that waited at the checkpoint

**Found by** a model trying other systems' public bug reports on this one.

**How it showed.** A server reads its price again if inotify reports a change. Start-up changed it from 10 to 12, and a clone answered 10.
It also got none of three datagrams that waited in its socket.

**Cause.** CRIU saves neither queue.

**Fix.** The node reads both from the stopped warm-up, and puts them back before each clone runs.

- Datagrams are sent again through a raw socket, from their senders' addresses (`criu/datagrams.go`).
- Nothing can write to an inotify queue, so package `criu/inotify` makes each event happen again in the clone's own files. It mutes all
  watches, lets one hear one kind of event, makes the call, on a stand-in if need be, and undoes it. Numbers of watches, masks, names and
  order are the warm-up's. Cookies are new.
- An event of a file that clones share cannot be repeated. That queue gets `IN_Q_OVERFLOW`, the kernel's own word for lost events, and so
  does one that had overflowed.

**Test.** `TestCloneHasWhatWaitedInTheKernel` compares a clone's queues with a replica's.

**Cost, and what was turned down.** Nothing if the queues are empty, and some dozen calls for each event otherwise. A refusal would be
simpler, but would stop programs that never read the queue and work. Sockets that share a port by `SO_REUSEPORT` may get each other's
datagrams.
