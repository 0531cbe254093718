# J2420: J2400 remains on a node that has no session left of the older revision

Found by a model testing the fix of [J2400](bug-j2400-rollback-untried-if-the-database-is-silent.md) from outside, at 752fc0f5.

**How it showed.** Take J2400's case, with the default `timeout`, and restart the three nodes in turn after revision 2's deploy. Then set `orders`
to an address that never answers, and run `rollback`. It is recorded, and fails after 39 s. Within 53 s of the command every node answers 429.
That happened in both of two runs, with and without a deadline in the hook. The rollback was refused with no restart, and also with
restarts and an address that refuses connections, once each.

**Promise.** docs/releasing.md: "one instance is started first, and nothing changes if that fails".

**Cause.** By reading, `pool.prepare` opens every session of a release that has none on the node. Those attempts hold all its slots for up to
10 s. The hook's call waits for half of `timeout` and never gets a slot, so it still counts in `unserved`. The start reports `ErrNoPermit`,
which the trial excuses. J2400's test has a `timeout` of 20 s, which outlasts those attempts. With 5 s it fails.

Open.

No fix was tried. 0.3 makes no trial at all. `TestStartBlamesNoLimitWhileTheNodesFirstConnectionsHang` is the expected failure.
