# J122: a call that got the port of an abandoned one never connected

**How it showed.** `TestAbandonedCallsDoNotCutACloneOffFromItsHost` failed once, with a time-out. In a loop of such calls, 2 of 6 clones met it within 35 s.

**Cause.** A cell has no `TIME_WAIT`, so a new connection can get the port of one that has just been closed. The relay ignored its SYN while it carried the old one, and took the new socket for proof that the old was still open ([F10](bug-f10-abandoned-calls.md)).

**Fix.** A socket that is still connecting does not count as the old one.

**Test.** That test now takes the same port on purpose, and fails without the fix.

**Cost and limits.** Such a call waits a second or two, until the old connection has gone. By reading, under a connection limit it waits for as long as the host keeps the old one.

**Second reading.** Ran eight calls from the port of one that had just been abandoned with 300 KB, and whose host answered up to 2 s late. Each connected within about 2 s and got its own answer, and the host got all of the old bytes.
