# J2360: a stop waits its whole time for the WebSocket of a caller that has ended

Found by a model testing a fix from outside.

It came with 9fbbb9c8, the fix of [J2221](bug-j2221-stop-cancels-a-callee-that-has-answered.md). Nothing is lost.

**How it showed.** A Node.js server holds a WebSocket to another function, on another node. That one is a quiet feed which only pushes, and does not
end the socket when its peer does. On SIGTERM the caller's node is drained within 3 s, and its instance is gone. It exits only after 33 s, which is
`--drain-timeout` and 3 s, and logs nothing meanwhile. That happened in 4 of 4 runs. With 9fbbb9c8's parent, 4327ddd3 or a219218a, the stop takes 2 to 4 s.
A rolling restart pays that on every node that runs the caller. If the feed pushes every 10 s, the stop takes 10 s. If it ends the socket with its peer, 2 s.

**Cause.** `relay` now counts every answer in pieces in `finishing`, and the stop's last step waits for those of calls. Either side of a
WebSocket may end first, so the caller's exit counts only as the end of its upload, and `relay` goes on until the callee writes or closes.
`CutStreams` spares the streams of instances, even of one that has ended.

**Fix.** A WebSocket is not counted there, since it has no whole answer after which a handler could go on. The stop now takes 2.2 s.

**Test.** `TestLastStepOfAStopWaitsForNoWebSocket`. Its first version closed the client, and passed without the fix.
