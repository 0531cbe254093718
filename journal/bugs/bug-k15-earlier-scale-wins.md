# K15: an earlier `scale` wins over a later, smaller one

Open. Found by a model reading what the project had admitted.

**How it shows.** Two requests are given on either side of a cut, within 2 s or with no agreed time. The larger total holds.

**What was narrowed.** Since [J1004](bug-j1004-scale-believes-a-cut-off-node.md), a command that reaches any node with etcd gets its order there, unless it names nodes.

**Why the rest has no fix.** Take two runs. In one, side A gets `scale 5`, and side B gets `scale 1` a second later. In the other, B's
comes a second earlier, and the clocks on B, its caller's too, have gained 2 s since the cut. No message crosses it, so every node has
the same messages and clock readings in both runs, and must end with the same total. That is wrong in one of them. Refusing `scale`
without etcd would settle it, and break the promise that it works then. Trusting [a node's own clock](bug-j965-scale-with-no-agreed-time.md) only moves
the mistake to where the smaller total wins, which costs buyers.

**Test.** `TestLaterAndSmallerScaleAcrossACutWins` is an expected failure.
