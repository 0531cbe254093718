# J390: a reload that the checkpoint cut left clones with the deploy's price

**Seen.** A server with a long poll began a reload at each of its four checkpoints. The deploy passed, and a clone, whose copy of that call failed, served the old price until its next reload.

**Cause.** [J312](bug-j312-usual-and-rare-calls-at-the-checkpoint.md) kept the fourth checkpoint of a server that never rests, whatever it cut. It also lets a call be cut that was made in the last 15 s.

**Fixed in part, by refusal.** The last try fails if a rare call is still open beside the long polls, and no other came in the 5 s before it. That spares workers and polls whose calls all differ.

**Test.** `TestRareReloadThatEveryCheckpointCutsIsRefused`, which failed before. Six workers with ids in their paths, two polls with cursors, and two polls beside a heartbeat were run, and still deploy.

**Cost.** A server that never rests, and whose number of open calls varies, can be refused by chance if each of four tries also comes within 5 s of a rare call.

**Second reading.** Run: both tests behave as said, and a harmless long poll beside a 1 s call every 16 s deployed, once. The refusal by chance was only read.

**A clone now waits for the cut call** (`cut.go`). At the checkpoint the node notes each readable call that is open or has an unread answer, if it had succeeded before and may load data. At the last try a trial clone shows what a connection that is
still silent was about to send. A clone serves only once it has made those calls again. One that the first trial clone does not make in 20 s is refused if it is a read of start-up's or the last try's, and otherwise no clone waits for it. The snapshot's state has the field `Cut`, which earlier nodes ignore.
`TestFrequentReloadThatTheCheckpointCutsGivesNoOldData` is now a plain test, and `TestReloadThatEveryCheckpointFindsConnectingGivesNoOldData` failed until silent connections were looked at.

That costs only a snapshot with such a cut: each clone, and three at the deploy, wait up to a period. The deploy warns, and `stale_hosts` lifts it. A long poll that had been answered before counts too if the server has loaded anything from its host, since it may bring the changes. Such clones pay the 5 s of an open one, also where they used to rest before they polled again.

**Still open** (`TestCutReloadBesideALikeCallGivesNoOldData`). Another loop's call to the same path ends the wait. From outside `?of=another` or another number looks like the cut call's next cursor, and comparing those would refuse or hold up every poll that has one.
By reading, a call under TLS is not waited for, though a deploy asks for a hook or `stale_hosts` there, and neither is a reload that the last try finds connecting or logging in, if the next is over 20 s away.

**Connecting and logging in.** An open login now spoils a try as an opening connection does. At the last, nothing shows what either was for, so a clone waits for each read from that host that a trial clone makes again within 20 s; the others refuse nothing
(`TestReloadThatEveryCheckpointFindsLoggingInGivesNoOldData`, which failed before).

**Third reading.** Run: a poller that had loaded nothing, and pauses 50 ms after an error, had its clones go from 0.1 s to 5.1 s. It is no longer waited for, as a new replica would miss the same news (`TestLongPollThatHasLoadedNothingHoldsNoCloneUp`);
by reading, a first load after start-up that always takes over 4 s looks the same. A heartbeat's clones took 0.1 s, and pollers that the checkpoint finds in a pause took 5 s before this fix too. The changed rig sends the parent's same calls, and is as strict.

**Third reading,** of the waits for polls and logins. Run: a load after start-up that always takes 4.2 s passed for a long poll, and a clone served the deploy's price (`TestSlowReloadThatTheCheckpointCutsGivesNoOldData`, which failed before).
Only answers with no body now count as no news, so a poller that is answered `[]` pays 5 s in each clone again. A rare reload that start-up did not make, and that the last try finds logging in, still leaves old data
(`TestCutLoginOfAReloadThatStartUpDidNotMakeGivesNoOldData`, an expected failure): refusing it would refuse each busy server whose sample reads from that database.

**A reload's own URL.** If the parent had made the cut call with just those numbers and that query before, it is no fresh cursor, and a clone now waits for that very call (`TestCutReloadWithItsUsualURLBesideALikeCallGivesNoOldData`, which failed before).
If the first trial clone does not make it in 20 s, nothing is refused, and clones wait as they did. Otherwise they wait for twice as long as that clone did, and 2 s, since a URL with the date in it never comes again.
The state has the new fields `Exact` and `ExactLimit`, which earlier nodes ignore.

That costs a server that is always calling numbered paths in turn, since each may be a reload. With 20 paths in 8 s its clones started in 12.7 s in place of 5.0 s. The deploy warns, and `stale_hosts` lifts it. A deploy can take 20 s longer.

**Given up** on the rest. For the cut login an attempt was built and run: refusing each read that the trial clone does not make again stopped the test's server, and also one whose cut login was a heartbeat's and that keeps no data.
For a cut call with a new query there is only an argument: a poll's next cursor and another loop's call are both the same path with another query. Nothing was built for calls that cannot be read.

**Second reading,** of a reload's own URL. A tester measured harmless pollers on a local cluster, with a deadline of 5 s:

| The server asks for | Before | Now |
|---|---|---|
| 40 pages in turn | scaled to 3 in 0.7 s | 12.9 s, and the first requests got 429 |
| one of 40 ids at random, in 3 workers | first answer in 0.6 s | scaled to 3 in 2.7 and 13.0 s, and the first requests got 429 |
| a URL with the date, after that has changed | 0.9 s | 2.9 s for every clone, with no warning |
| a fresh cursor each time | 0.9 s | 0.9 s |

The fix is kept at that cost, which `stale_hosts` lifts. Leaving out a path that has more than a few queries was considered and not built: a reload beside a loop through that path's pages would have old data again.

**Closed by [the contract](../decisions/clone-contract-servers.md).** With its manifest unchanged the program runs as replicas, and is right. Under `clone:` a snapshot holds a call only to a host under `checked_connections`. A clone then has data of at most `max_age` until its next reload, or fresh data if the `after_clone` hook reloads.
`TestProgramsThatMisledTheOldChecks` takes the place of the tests above.
