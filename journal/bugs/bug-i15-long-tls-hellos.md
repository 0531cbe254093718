# I15: stalled TLS handshakes grew a node by 2.5 GB

**How it showed.** 2,000 connections to the HTTPS port each sent a hello of 61 KB that offered 30,000 protocols, and then stalled.

**Cause.** TLS was charged a fixed 32 KiB, and the parsed hello keeps some twenty times its size.

**Fix.** A stream beneath TLS lets a whole handshake read 16 KiB, a second hello included, and charges the budget twenty times whatever is over 3 KiB.
By reading, TLS would also gather a message of 256 KiB after the handshake, so each later read may take 20 KiB from the socket to yield a byte. That part has no test of its own.

**Test.** `TestALongHelloIsPaidForAndALongerOneRefused`. The case that first showed it was run again, and passed.

**Cost.** A client whose handshake is over 16 KiB cannot connect. A usual one has about 2.

**Second reading.** Only read, and its test run. Nothing was found.
