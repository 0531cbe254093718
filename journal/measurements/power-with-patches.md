# A loss of power, with patches and cached copies on the disks

**The question.** Do the new formats survive when unsynced writes are dropped? Killing a process keeps the page cache, so one machine cannot say.

**The answer, from one run:** it was valid, every promise was kept, and none of 360,532 requests had a wrong answer. All five scale requests became ready.

**Method.** Sixteen rented machines of two cores, and two more that offered the load. Round trips between sites were 15 to 55 ms. The product was that of c955ea6f, with `--standby on` and seed 59301.
`scenarios/fleet/power-16.yaml` replaces all data in each deploy, which leaves a patch nothing to save. So we added `changed: 0.01` to all but every fourth publish, and changed nothing else in the workload.
[The report](reports/fleet/power-patches-16-c955ea6f-59301.json) has each second.

| Second | Power was cut, for 2 to 4 s, to | Buyers lost |
|---|---|---|
| 16 | the publishing node | 1% of that second's |
| 34 | a site, with one voter | hidden by the old prices described below |
| 52 | one voter | under 1% of any second's |
| 69 | two voters | the same |
| 102 | all 16. Six had a cached copy, and five had patches | all for 5 s, and a third for 2 s more |
| 138 | all 16. Fourteen had a cached copy, and five had patches | all for 4 s |

The data folders were listed twice a second, and a stored snapshot of under 20 MB was counted as a patch; an image has 160.
As many nodes had a cached copy after each of those two cuts as before, and no node logged a damaged copy. The last listings before them show no half-written file,
so **the run does not show what a cut in the middle of such a write does.**

In all 8.3% were lost. Over half of that is answers counted as late, mostly between seconds 35 and 46: the deploy of second 20 took 20 s, and prices that are over 15 s out of date count so.
Four requests had no answer within the run's 15 s. The checker did not count them as violations, and we did not trace them.

**Only 7 of the 22 deploys returned success.** The publishing node's two cores could not keep up with one every 6 s, so seven were overtaken by a later one and refused. Eight failed when the power went.
The four that began between the two cuts of all power had not ended by the second, the oldest after 28 s. So no deploy was seen to succeed after the whole fleet had lost power.
Deploys that overlapped had taken as long before, but a hang is not ruled out.
