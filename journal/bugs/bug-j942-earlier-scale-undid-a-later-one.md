# J942: an earlier `scale` undid a later one when a cut healed

**How it showed.** A site was cut off. `scale shop 0` went through etcd, and five seconds later `scale shop 3` was confirmed in that site. After the cut there were no instances. Found by a tester.

**Cause.** etcd's orders counted in the high bits, and an order without etcd kept the high bits that its node had last heard of.

**Fix.** The high bits keep up with the seconds of the time that most members agree on. An order without etcd takes them from two seconds ago, so it stays below any that etcd gives out later, and passes those that are three seconds older.

A node's own clock never raises them. If no time has been agreed since a node started, its orders without etcd stay as they were, and one with etcd goes above all that a clock reaches. While a member runs an older version, orders without etcd stay as they were too. [J965](bug-j965-scale-with-no-agreed-time.md) is what remains.

**Cost.** None in speed. Orders are larger numbers, which every version compares alike.

**Test.** `TestLaterScaleOfACutOffNodeOutlastsAnEarlierOne`, which failed before, and `TestOrderWithoutEtcdNeverPassesALaterOneWithIt`.

**Second reading.** A tester found three cases that the fix had made worse. A hold that a cut-off node took for a deleted function applied to the next one of that name. A deploy of such a name now ends all holds, as the deletion does
(`TestHoldThatACutOffNodeTookForADeletedFunctionIsNotTheNextOnes`, which failed first). The other two are in J965. The fix stays, since they need an upgrade or a restart as well as a cut.
The tester's case was run again on real nodes, and held.
