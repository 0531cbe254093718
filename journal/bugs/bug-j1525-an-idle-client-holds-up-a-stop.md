# J1525: one idle HTTP/2 client makes a node's stop take 35 s, not 3

Found by a model testing the gateway from outside. It is a regression: a219218a stops in 3 s. A client reads all of a 1 MB
answer in HTTP/2, and keeps the connection without watching it, as a blocking client's pool does. SIGTERM then takes all of
`--drain-timeout` and 5 s more, with no request open. Nothing is lost. A client that closes at the GOAWAY costs no time.

**Promise.** A stop waits for requests and handovers, and `--drain-timeout` is only its bound.

**Cause.** Since 2f5c1012, `h2Conn.linger` waits for the client's close for as long as the slowest allowed reader would need for
all that was written, up to two minutes. It does so even if the kernel has nothing left to send. `Server.Drain` waits for that.

**Fix.** A PING follows an answer's end in the same write, once in 16 KiB at most. Its acknowledgement shows that the client has read
all before it, so only the rest is waited for. An empty queue in the kernel would not show that, since a proxy takes all at once.

**Test.** `TestDrainWaitsForNoHTTP2ClientThatHasReadItsAnswer`.

**Cost.** 17 bytes each way. A client that does not acknowledge the PING is waited for as before.
