# J1526: `--drain-timeout` aborts a large call that an instance makes in its grace, so confirmed orders are lost

Found by a model testing calls from outside. It is a regression: a219218a loses nothing. On SIGTERM a server sends its orders
to a callee, in 1.5 MB, which takes 6 s of its 10 s of grace. Its node is stopped while others stay in service. An open stream and
`stream_grace: 25s` put the server's SIGTERM off, so the call is open at the default `--drain-timeout`. The callee is hung up on
and rolls back, and 20 of 20 orders are lost. A call of 0.9 MB passes. A large call that still waits for an instance then gets
499 `client_closed_request`, though its client has closed nothing.

**Promise.** An instance can call until its `grace` is over, and gets that grace even after `--drain-timeout`.

**Cause.** `shutDown` runs `CutStreams` at that time, which aborts all that has been in the room for streams for a second. A call
with a streamed body is in that room, and nothing tells it from a client's stream.

**Fix.** A drain aborts no call that an instance of its node has made, nor one that a stopping instance elsewhere waits for. Those end with their caller.

**Test.** `TestDrainCutsNoCallOfAnInstanceThatHasItsGrace`.

**Cost.** A server that waits for an endless call to end uses all its grace.
