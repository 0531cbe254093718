# F4: a clone served while its reload hung

**Showed.** A price feed accepted calls and never answered. New clones waited 5 s, and then sold at the deploy's price.

**Cause.** `catchUp` admitted every clone that had not come to rest, and an open call was no failure.

**Fix.** A snapshot records the hosts that answered its parent, each with the number of calls that the parent or a trial clone left open there, which are long polls.
A clone with more open than that goes on waiting, and its start fails after 15 s. A dial that hangs counts, and so does a statement or command that the server gave up on.
Redis's blocking commands do not. Failing on every open call would have kept a server with a long poll from ever starting.

**Tests.** `TestCloneDoesNotStartWhileItsReloadHangs`, which also has an answer after 7 s; `TestCloneStartsThoughItsHookBeginsALongPoll` guards the other side.

**Cost.** No new clone starts while such a host hangs. A snapshot's state has the new field `Sources`. One from before has none, and behaves as it did until it is deployed again.

**Second reading.** Only read. Nothing was found.
