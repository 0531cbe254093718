# B7: strangers at the control port could hold any amount of memory

**How it showed.** 150 connections with no token, each with 1 MB of short header fields, grew a node by over 2 GB. A request whose body never came was held for ever.
The metrics port was built alike. 3,500 silent connections to the peer port kept a restarted node out for 40 s.

**Cause.** The HTTP servers had a time for headers and no other bound. The peer port bounded its handshakes by no longer accepting, which is what a stranger wants.

**Fix.** One mechanism for the three ports, package `lobby`. Until a connection has shown a token or a certificate, its time and bytes are bounded, and it is charged 32 KiB and twenty times what it has sent.
Beyond 48 MiB the lobby closes guests, ranked by what their address holds times their own age. It never stops accepting. Headers may have 32 KiB, a 401 ends its connection,
and one that has shown a token may idle for ten minutes.

**Tests.** `TestStrangersAtThePrivatePortsCostANodeLittleMemoryAndNoOperator`, `TestSilentStrangersKeepNoNodeOut`, `TestAFloodFromOneSubscriberCostsOnlyItself`.
The first case was run again: the node grew by 45 MB.

**Cost.** The metrics port keeps no connection alive, and a scrape has ten seconds. More than about 1,300 honest handshakes at the same moment would cost some of them a second try.

**Left.** Whoever has thousands of addresses, and opens some 1,500 connections within a round trip, can still push a handshake out.

**Second reading.** Ran handshakes at the peer port that each paused for 1.5 s: 800 at once all succeeded, but of 1,600 or 2,400 only 1,344, where 1cf09d3 took all ([J206](bug-j206-handshakes-of-a-large-fleet.md), since fixed). It was only read that a token frees a connection of the lobby's bounds before an upload or a log's tail begins.
