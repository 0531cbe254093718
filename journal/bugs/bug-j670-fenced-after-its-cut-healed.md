# J670: a node was powered off after its cut had healed

**How it showed.** In [the promise check](../measurements/promise-checks.md) with seed 270602, two nodes were powered off while they sold, 1.0 and 1.5 s after their cuts had healed. That breaks P46.

**Cause,** by reading. A probe that is sent into a cut waits there for its second, and a round waits for its slowest probe. The command then ran on evidence that was one to four seconds old, and up to two more if etcd was slow.

**Fix.** For a second before the command, and until it starts, the lead sends fresh probes to both ports every 100 ms, and has a neighbour try the gateway. Any answer spares the node.

**Test.** `TestNodeThatIsBackAfterItsLastRoundOfProbesIsSpared`. Its three cases of a node that is back failed without the fix.

**Cost.** Fencing takes a second longer. The simulator does not model that second.

**Limit.** A node that returns in the last 100 ms and one handshake is still powered off. No packet of its has reached the lead when the command starts. [J7](bug-j7-a-node-that-only-buyers-reach.md) has what is done while the command runs.

**Second reading.** Only read. Such an answer did not start the node's silence again, so with a `--fence-after` above 5 s it could be fenced too soon; now it does (`testdata/heard.txt` in `plan/fencing`). With 64 suspects the lead dials up to 1,900 times in that second.
A tester then cut one node of three off 20 times, for 3 to 9 s. It was fenced four times, each before its cut had healed, once by only 0.1 s, and spared five times by the fresh probes. Nothing was found.
