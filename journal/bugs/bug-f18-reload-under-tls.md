# F18: under TLS a failed reload let clones serve the deploy's price

**Showed.** An HTTPS feed began to answer 503, and 151 of 200 answers had the old price.

**Cause.** A node sees only ciphertext, and took that for success.

**Fix, by refusal.** A deploy is refused if an overdue timer calls a host whose answers to the parent could not be read. A hook lifts that only if a trial clone calls the host as it starts,
and one that can reach no host fails its hook or stays unready. `stale_hosts` excuses a host. Ending TLS at the node would have needed a certificate that every server trusts.

**Test.** `TestReloadThatTLSHidesCannotFailUnseen`.

**Cost.** Every server that reloads by a timer under TLS needs a hook or the key. So does a pool that reconnects by a timer, which looks the same from outside.

**Second reading.** Ran. Express with ioredis under TLS was refused in every run, since ioredis's pause before it reconnects was in the snapshot; the parent now gets 2 s to reconnect, which a deploy with a database may take longer (`TestClientThatOnlyReconnectsOrQuitsUnderTLSNeedsNoExcuse`). HikariCP, and pgxpool with a minimum, still need `stale_hosts` under TLS: their filling cannot be told from a reload.

**Pools that fill themselves, again.** Only thought through. Letting a trial clone log in, and counting its round trips, would not be sound: a login by SCRAM takes as many as one with no password and a prepared reload.
A sound test must see inside the server whether a timer borrows from the pool, which needs a patch for each pool. That was not tried, so the manifest's lines are still needed.
