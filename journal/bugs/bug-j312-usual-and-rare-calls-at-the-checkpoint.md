# J312: a busy poll was refused, and a reload beside a long poll was cut

**Seen.** After the fix of [J202](bug-j202-call-on-a-held-connection.md), a server that polled on one connection with hardly a pause was refused, since all four checkpoints found it in a call.
And a server with a long poll never rests, and so was not checked at all: a reload was cut, and its clones had the deploy's price until the next.

**Cause.** All calls were alike, though only the loss of a rare one matters: the next of a frequent one follows at once.

**Fix.** Once the parent gets no more requests, the node notes which of its calls it has also made in the last 15 s (`routine.go`). The last try may cut such a call. A server that never rests is warmed up again
if it has just made another, and more calls are open than its long polls, or an answer is unread. Checkpoints that CRIU spoils no longer use up these tries.

**Test.** `TestServerThatEveryCheckpointFindsInItsUsualCallDeploys` and `TestReloadBesideALongPollIsNotCutByTheCheckpoint`. Both failed before.

**Cost.** A further warm-up of a server that never rests takes over 20 s. Its fourth checkpoint was at first kept whatever it cut.

**Second reading.** Run: a reload beside a long poll that all four checkpoints cut left clones with the deploy's price, and is now refused. One that comes every 9 s is cut at the first try, with the same result for a period: see [J390](bug-j390-reload-cut-at-the-checkpoint.md).
