# J372: a planner that could not catch up held its site to the old release

**How it showed.** [The outside checker](../measurements/promise-checks.md) broke P33 in `grey`, seed 270413. One node, a site's planner, lost every large packet. 30 s after a confirmed release a healthy node of its site still
sold only the old revision, and a new function got nothing but 429 at seven healthy nodes. The same harm, aimed at a planner, showed both symptoms again at the first try.

**Cause.** [A1](bug-a1-planner-without-etcd.md)'s fix has a node without etcd take the catalog from a peer. That copy is large, and never came. Reports and orders are small, so the node stayed planner, and planned from its old catalog.
It ordered no copy of the new release, and passed on none of the rights of a function that it did not know.

**Fix** (`plan/agent/behind.go`). Each report names its sender's catalog. A node without etcd that has been behind one of them for 5 s takes no more reports and answers no probe as planner or lead,
so the others go on to the next candidate. It takes up its roles again when it has caught up. A node with etcd never gives way, nor does the one with the newest catalog.

**Tests.** `TestNodeThatCannotCatchUpPlansForNoOther` fails without it, for a planner and for the lead. With it the checker held for the aimed harm and for seed 270413. In the first, the site had a new planner about 7 s after the release.
The lead's case was never seen to fail on real nodes.

**Cost.** Reports have one more field, which older versions ignore; a planner cannot tell that it is behind one of those. The harmed node itself sells the old release until it hears of the new one, like any that is cut off.

**Second reading.** Run in the toy fleet, with no etcd and a command each second: a planner 2 or 4 s behind never gave way, nor one among nodes that name no catalog, as older ones do, and the other nodes always had a planner and a lead.
One whose copies take 8 s gave way and came back for each, 14 changes in a minute, while its site kept at least 5 of 7 instances. A catalog that nobody can copy splits planners off until etcd is back: [J420](bug-j420-behind-a-catalog-that-is-gone.md).

**Release schedules.** Of 10,000 from seed 4200001 at deb17dd, 9,999 passed. Seed 4208772 fails every time, with an old snapshot still running at the check. Its trace shows a fault of the schedule: an early publish ends only at 77.9 s,
2 s before that check, and the late node runs it by 85 s. The test was left as it is. The model lets that publish replace later ones; whether real nodes would was not looked at. The simulator named no catalog in its reports, so these runs never reached this fix.

**That seed was the model's fault.** Two publishes, begun at 6.8 and 7.5 s on the node that lacked the ledger, were committed at 74 s over ten later ones. A real deploy carries the revision at which it was given, and
`Catalog.apply` refuses it once another has changed the release (`TestLateCommandUndoesNothing`). The model now refuses a publish that a later one has overtaken. It still accepts one that only an earlier one has
overtaken, which the catalog would refuse, since that would thin out the releases. The schedules and the checks are unchanged, and CI runs that seed too.

Simulated nodes now name their catalog, and `TestFleetTakesAReleaseThatItsPlannerCannotHearOf` fails without this fix. With that, J420's fix and J540's, the same 10,000 from seed 4200001 were run once, and all passed.
So did 1,000 fault schedules from seed 5400001, and the checker held in `grey`, seed 270413.
