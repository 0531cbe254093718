# J786: a gateway knows only the three nearest sites that serve

**How it showed.** Six sites had one instance each. A gateway of a seventh, whose neighbour had all its links, was cut from five of them. In three cuts of six it refused every buyer, though it reached the sixth.
Found by a tester of [J781](bug-j781-only-two-entrances.md)'s fix. The code before that had it too.

**Cause.** The lead lists three sites for each, by distances that count a cut only if the site's planner has it too.

**Fix** (`plan/route/further.go`). A node that for 0.75 s gets no answer from its listed sites, or from only one of several, reports that it is lost. The lead then names every other serving site to its planner, which tells only that node.
While no listed site answers, the node dials three further ones in each half second, and uses up to three that answer. It goes on asking for 5 s after it has enough.

**What failed.** Asking only once all listed sites were silent: the test on real nodes failed in one run of five. The likely cause is that the one site that answered ceased to be among the nearest, and the node had to ask anew.

**Test.** `TestGatewaySellsThroughAnySiteThatItAloneReaches`, which had shown it in two runs of four, passed twelve times. The parts have tests with no real clock: `TestOnlyALostNodeIsToldOfEverySiteThatServes`,
`TestAnyNodeOfAFurtherSiteIsFoundIfItAloneAnswers` and `TestOnlySiteThatAnswersIsKeptWhenItCeasesToBeNear`. The simulator passed 300 new seeds, from 8,000,000.

**Cost.** A lost node's orders, and its site's plan, name up to every node of the fleet; no other message grows. Four messages have a new field. If the node, its planner or the lead is older, all is as before.
Five sites on one machine took about 3 s from the cut to be ready again. Each three further sites add up to half a second, and buyers may be refused meanwhile.

**Second reading.** A tester's cuts on real nodes showed no regression. The code before passed them too, so they do not confirm the fix.
