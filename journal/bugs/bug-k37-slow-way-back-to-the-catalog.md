# K37: a node could not read the catalog for about 20 s

**Found by** a model reading [two runs on rented machines](../measurements/real-machines.md). No log was kept.

**How it showed.** Once for over 20 s, while the provider listed that machine's links as silent, which no node can help. Once for 17 s,
in a fleet where a first packet to a silent peer could take seconds.

**Likely cause.** A node gave each of three voters 1 s to connect, then each 2 s, and only then 4 s. Where a connection takes 3 s, that is 12 s,
after up to 4.5 s to notice the loss. The test shows those six vain tries. That the run met this cannot be shown.

**Fix.** The time for connecting doubles with each try that runs out of it, whichever voter that was. The 12 s become 6.

**Test.** `TestNodeWhosePathsOpenSlowlyDoesNotTryEveryVoterInHaste`.

**Cost.** A node to which two voters are silent reaches the third a second later.
