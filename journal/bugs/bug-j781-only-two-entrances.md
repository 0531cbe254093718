# J781: a gateway dialled only two nodes of another site

**How it showed.** A gateway with no room was cut from two of a site's three serving nodes. It reached the third, and answered 0 of 10 for 20 s. Found by a tester of the core.

**Cause.** Each node connects to two entrances of another site, by its rank, whether or not they answer.

**Fix.** Once none of a site's nodes has answered for a second, two more are dialled every half second, in turn.

**Test.** `TestAnyNodeOfASiteIsFoundIfItAloneAnswers`. The case that first showed it was run again on real nodes, and passed.

**Cost.** Four more dials a second to a site that is out of reach. The last of twenty nodes is found after some 5 s.

**Second reading.** A tester ran the first case again, and it held. The new test uses no real clock and fails without the fix; the older ones only pass a time now.
Found, and older than this fix: a table lists only the three nearest serving sites. With six, a gateway that alone was cut from five refused every request in three cuts of six, though it reached the last.
