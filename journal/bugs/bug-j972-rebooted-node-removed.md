# J972: `node remove` took a node that had just come back for dead

**How it showed.** A machine lost power and was selling again 1.4 s later. `node remove` removed it, and when it also missed etcd's word, 9 instances ran under a quota of 8. Found by a tester.

**Cause.** The node was asked over a connection from before the loss of power, and any error counted as silence.

**Fix.** It is asked over a new one.

**Test.** `TestNodeThatIsBackFromALossOfPowerIsNotRemoved`, which failed before.

The tester's case was run again on real nodes, and held.
