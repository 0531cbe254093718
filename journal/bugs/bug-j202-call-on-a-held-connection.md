# J202: the checkpoint cut a call on a connection that the server already held

**Seen.** A timer sent on a pooled connection between the parent's rest and its checkpoint. The snapshot had the call, and no clone could get its answer.

**Cause.** The check of [J80](bug-j80-call-cut-by-the-checkpoint.md) looked only for new connections.

**Fix.** At rest the node notes how many bytes each held socket has sent. Once the parent is stopped, a socket that has sent more counts as cut if its answer is
missing or unread, or if it was dead. So does a connection that is still being opened. The server is then warmed up again, and refused after the fourth time. A call that began and ended in that moment costs nothing.

**Test.** `TestCallOnAHeldConnectionThatTheCheckpointCutsIsNotInTheSnapshot`: on a dead connection and a live one, for a server that has followed the advice, and for one that pings three times a second.

**Cost.** One more look for rest, and now and then a second warm-up.

**Second reading.** Run: pushers from once in 1.2 s to three times a second deploy, but a poll with hardly a pause was newly refused, and a server that never rests could have its reload cut. Both are fixed as [J312](bug-j312-usual-and-rare-calls-at-the-checkpoint.md).
