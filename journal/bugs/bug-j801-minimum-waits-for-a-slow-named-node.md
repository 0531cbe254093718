# J801: a minimum waited for as long as a named node's image took

**How it showed.** A tester of [J700's fix](bug-j700-every-node-named-beside-a-full-minimum.md) read that each new `scale --nodes` started its 10 s wait again. The test that was written for that showed more:
even after one request, a minimum of 4 had 2 instances, or none, 30 s later.

**Cause.** The wait counted from the latest request. During it the rights went to the named node, and nothing brought them back: the lead put the minimum where the rights lay, and a site gave it no claim before that node's.

**Fix** (`plan/fleet/pins.go`, `plan/site/pins.go`). The wait ends once the minimum has been short for 10 s. It then goes to sites and nodes that have the image, and has the first claim on rights there.

**What failed.** Ending the wait alone: the rights stayed where they were.

**Test.** `TestRepeatedRequestsDoNotProlongAMinimumsWait`, with the named node in the holders' site and in another. That fix was not run on real nodes.

**Cost.** If the minimum fills the quota, a named node whose image takes over 10 s gets no instance, and the request fails with its reason.

**Second reading.** A tester ran it on three real nodes, with a server of 57 MB and the named node behind a 16 Mbit link. This first fix changed nothing there: a `min` or a window had 0 or 1 instances after 20 s, in 8 of 8 runs, as before it.
The planner did order the rights back. But the named node still had its target, and a real node keeps that many rights, which the test's node does not. In a trial build that took the target away too, a window was met after 10 s.
The simulator's random schedules passed on 3,000 new seeds, from 7,000,000. The new test passed 20 times.

**Second fix.** On real nodes the first did nothing, as a tester found with a link of 16 Mbit/s: a node gives up no right that its target needs, and the named node's target still had its pins. A window was starved in the same way.
Once the minimum is overdue, a named node that cannot start has no target for them. The test's nodes now keep their targets as real ones do, and it failed without this. The tester's two cases then had all four instances.

**Reading of the second fix.** On real nodes a window and a minimum of 3 were met after 10 s. Killed instances were replaced at once, a named node beside a minimum that lacked room started as before, and no count passed the quota. Nothing was found.
The planner's tests are as strict: the test's node keeps what `BeginGift` keeps, they pass with the old node too, and the old planner fails with the new one. None of the scenarios fails if `Elsewhere` is left out of the minimum's count.
