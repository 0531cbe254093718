# E10: a bot that hung up got past a server's concurrency

**How it showed.** It asked a Node.js server for a 2 s query 100 times a second, and hung up after 20 ms. An instance with `concurrency: 4` had over 100 handlers at once, and two thirds of the buyers were lost.

**Cause.** Node.js closes its socket when it reads the end, while the handler goes on. The node took that for the end of the work.

**Fix.** A connection that the server closes on being told shows nothing, so its lane stays taken, and its client charged, until the request's timeout. An instance that has done this is told of further
hang-ups only while a quarter of its lanes can be spared for them. The others run to their answers. Never to tell would have been simpler, but streams and long polls end by it.

**Tests.** `TestALaneStaysTakenWhileAHandlerMayOutliveItsConnection`, `TestOneAddressCannotPassAServersConcurrencyByHangingUp`. In the first case no buyer is now lost, and there are four handlers at most.

**Cost.** Such a server misses some hang-ups, and with a `concurrency` under 4 all but its first. An honest hang-up can idle a lane for the timeout. Servers that answer all the same are as before.

**Left.** An instance can pass its `concurrency` once, if that is under 4, or if it answered after its first hang-up and closes on later ones. Those lanes are held for one `deadline` only ([J205](bug-j205-hang-ups-passed-concurrency-once.md), since fixed).
A handler that writes a part of its answer after the hang-up, and then goes on, is taken to have ended.

**Second reading.** Ran 100 buyers a second on Node.js, of whom one in 21 hung up and asked again, from 1, 2 and 1,500 addresses: none was lost. A server that was slow to act on its first hang-up was told of more than it could spare, and so could pass its `concurrency`; those now wait until it has acted (`TestHangUpsBeyondTheSpareLanesWaitUntilAServersWaysAreKnown`, seen to fail).

**Third reading.** Only read the wait for a server's first hang-up, for a lane or a goroutine that it could strand; nothing was found.
