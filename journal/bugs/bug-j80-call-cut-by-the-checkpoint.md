# J80: a checkpoint could cut a call, if the server kept a dead connection

**Seen.** On a busy machine, `TestNoPriceIsStaleAndNoReceiptIsLost` once had the first Java clones on two nodes sell at the deploy's price.

**Cause.** A parent that connects between its rest and its checkpoint is warmed up again, but that was checked only if it held no other connection. Java's client keeps its dead one,
and spends its one retry on it, so a reload that the checkpoint cut would fail unseen in every clone. That this caused the failure is inferred; the gap itself was reproduced.

**Fix.** Any connection that the parent did not hold at rest counts.

**Test.** `TestCallThatTheCheckpointCutsIsNotInTheSnapshot`.

**Cost, and what is left.** Such a deploy may warm up again. A server that keeps dead connections, and connects too late in all four tries, is refused if a call is open.

**Second reading.** Ran a server whose call is cut in all four tries, and it was published with that call open. The last try is now refused if a call is open or unread, and otherwise its late connections are judged with the rest (`TestCallThatEveryCheckpointCutsIsNotInTheSnapshot`). This check does not see a late call on a connection that the parent already held ([J202](bug-j202-call-on-a-held-connection.md), since fixed).

**Third reading.** Only read the last try's check; nothing more was found.
