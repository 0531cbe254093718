# J2222: a stop with no successor cuts a download after 2 s, if any function has `calls` or `connection_limits`

Found by a model testing the gateway from outside.

With a219218a the download comes whole, in 4 of 4 runs. The cause came with 2176abed.

**Steps.** Deploy a Node.js server that answers 3 MB, and another function that has `calls` or `connection_limits`. Read that answer at 300 KB a second, through a node
that has no instance. After 1 s, send SIGTERM to the only node with room. The client's connection is reset about 4 s later, at about 1.6 MB, in 4 of 4 runs.
If all nodes have room and all stop together, that happened in 2 of 4. If the other function has neither key, the download comes whole.

**Promise.** Streams go on for `stream_grace` at a drain, within `--drain-timeout`, and both are 30 s (docs/streams.md). A stopping node finishes its requests (docs/operations.md).

**Cause.** With `mayBeCalled`, `shutDown` skips `mesh.Drain(closing)`. `finishInstances` does not wait for an answer that was read ahead, since its
instance is done with it. The only wait for the mesh is then `awaitRequests(lastWord)`, of 2 s, however much of the drain's time is left. By the code, a request that the node
only passes on to another has no more time either.

**Fix.** Once its instances have ended, the node drains the mesh for what is left of the drain's time, and only then begins those 2 s.

**Test.** `TestStopWithNoSuccessorFinishesADownloadThoughAFunctionHasCalls`.
