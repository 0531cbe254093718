# A bot that hung up got past a server's concurrency

**How it showed.** It asked a Node.js server for a 2 s query 100 times a second, and hung up after 20 ms. An instance with `concurrency: 4` had over 100 handlers at once, and two thirds of the buyers were lost.

**Cause.** Node.js closes its socket when it reads the end, while the handler goes on. The node took that for the end of the work.

**Fix.** A connection that the server closes on being told shows nothing, so its lane stays taken, and its client charged, until the request's timeout. An instance that has done this is told of further
hang-ups only while a quarter of its lanes can be spared for them. The others run to their answers. Never to tell would have been simpler, but streams and long polls end by it.

**Tests.** `TestALaneStaysTakenWhileAHandlerMayOutliveItsConnection`, `TestOneAddressCannotPassAServersConcurrencyByHangingUp`. In the first case no buyer is now lost, and there are four handlers at most.

**Cost.** Such a server misses some hang-ups, and with a `concurrency` under 4 all but its first. An honest hang-up can idle a lane for the timeout. Servers that answer all the same are as before.

**Left.** Hang-ups that an instance is told of before its ways are known, beyond the quarter, hold their lanes for one `deadline` only, so it can pass its `concurrency` once.
A handler that writes a part of its answer after the hang-up, and then goes on, is taken to have ended.
