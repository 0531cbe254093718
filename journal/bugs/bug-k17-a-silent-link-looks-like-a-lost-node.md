# K17: requests get `node_lost` between healthy nodes while copies fill a link

Open. Found by a model's check of the promises. [Narrower windows](bug-copies-overflow-a-slow-link.md) removed most of it. One run, at a
load average of up to 569, still had 295 such errors, which were not traced. That run has not been repeated.

**Cause.** A peer that owes an answer is hung up on after 2 s of silence, or up to 8 s if it has stuttered before. A full queue that
drops one packet four times makes TCP silent for 3 s.

**Why it stays.** Silence is all that a frozen node shows too, so no limit tells the two apart. A longer one holds every request and
stream of a really lost node for as long, and leaves an idempotent request no time for another try. A second connection for signs
of life would make the error rarer, but crosses the same queue. It was not built.

**Test.** `TestHealthyPeerBehindAFullLinkIsNotLost`, an expected failure. It stalls a pipe, and fills no real link.
