# J671: a command's call was lost on a spare connection

**How it showed.** `TestFrozenNodeWakesWithOldRightsAtAFullQuota` failed twice in one CI run, with and without standby: the first call to the woken node got "connection reset by peer". Ten more runs of it passed.

**Cause.** Go's client keeps a connection that it dialled for a call which then found another. Such a connection has shown no token, so the node ends it after 10 s, or as it wakes from a longer pause.
The client kept it for 30 s, and does not repeat a `POST`. In both failures the node had been frozen for 21 s, from about 7 s after its start. That these two met a spare connection is inferred.

**Fix.** The commands' client drops an idle connection after 5 s. The fault test is unchanged.

**Test.** `TestCallToANodeThatWakesIsNotLostOnASpareConnection` failed 6 of 6 runs without the fix, once with that very error, and passed 6 of 6 with it.

**Cost.** One more handshake for a command that has been silent for 5 s.

**Second reading.** Read, and tried once on a cluster: a `scale` sent to a node that had been frozen for 12 s, and one after it woke, succeeded, and `logs -f` went on. No spare connection was provoked. Nothing was found.
