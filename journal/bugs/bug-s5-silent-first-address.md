# S5: a host with two addresses could not be reached while the first was silent

**Found by** a model testing ordinary servers from outside.

**How it showed.** Clients with a limit of 2 or 4 s failed 6 calls of 6.

**Cause.** The instance sees one address, and the relay gave the first real one 5 s.

**Fix.** With several addresses each gets 0.5 s, IPv4 first, and silent ones get twice that in each further round.

**Test.** `TestHostIsReachedWhileOneOfItsAddressesIsSilent`.

**Cost, and what failed.** Each connection still waits 0.5 s for a silent address. Overlapping attempts were not used, since two could
be open at the host on one permit.
