# J160: an automatic scale-out has no result if all who knew of it die

**How it showed.** With toy nodes, a site's only node and [its witness](bug-i13-scale-out-without-an-outcome.md) were killed while a scale-out was open. The third node reported nothing.

**Cause.** Open scale-outs and events are kept in memory, and were known to one site and one other node.

**What was done.** The planner now tells one node in each of three other sites. They report in turn, 1.5 s apart, and one that has reported, or has heard the end from a later planner, tells the
others (`plan/agent/witness.go`). `TestAutomaticScaleOutHasAResultThoughItsWitnessDiesToo` failed before, and now also kills two witnesses.

**Cost.** Three messages where there was one, and two new fields that older nodes ignore.

**What is left, and why.** A report needs a living node that knew of the scale-out, so every design has some set of deaths that loses it. Here that is a whole site and three more nodes within 29 s, or a
cluster's only site. A write to etcd at the start of every spike would only change the set to a site and two voters. No buyer's answer depends on the report.
`TestAutomaticScaleOutHasAResultThoughAllWhoKnewOfItDie` is the expected failure.

**A record on disk** was thought through, and not built. A node that comes back later cannot report within the 30 s. Nor can it tell whether a successor or a witness has reported, since events are in memory, so a planner
that merely restarted would report as failed what its successor had ended as ready. A witness in every site would cost a message between each pair of sites at the start of a spike, and still leave a cluster's only site.

**Second reading.** Ran 270 drawn kills, pauses and cuts on toy fleets of six sites, and no scale-out was left with no result. One more cost was found: a witness whose site is cut off for the whole wait reports a failure beside the true result, as one could before, and now any of three may. It cannot tell that cut from the death of all the others, and its report says that it heard of no result.

**Third reading.** Only read. A report within 30 s needs a living node that knew of the scale-out, and a cluster whose only site has died has none. No fix was found.

**Now an assumption.** Since it has no fix, it left the known issues, and is stated with [its promise](../../docs/promises.md#4-every-scale-out-request-ends-as-ready-instances-or-a-reported-failure-within-30-seconds), with what an operator should do.
In place of the expected failure, `TestSurvivorLeadsAndInventsNoResultIfAllWhoKnewOfAScaleOutDie` has the same deaths, and checks what does hold: the survivor leads, and reports no result that it cannot know.

Open. Since [K64](bug-k64-four-faults-that-no-test-showed.md) it is a known issue again, and that test also reports it as an expected failure.
