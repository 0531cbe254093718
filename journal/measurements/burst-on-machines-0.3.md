# The burst on 32 machines, with cheaper copies

**The question.** Larger records, more connections and earlier lazy clones were all chosen on one machine, over modelled links.
Do they bring `burst-32` within 1.5 times the floor where each node has its own cores and real TCP, or do they undo what pulling gained there?
One machine cannot say, since its nodes share cores and so copy in waves. The target is stated for 32 machines of four cores.

**Method.** One set of rented machines with mixed processors, whose traffic goes through tunnels that use their cores. Round trips between the four sites were 15 to 55 ms.
`forktree-lab fleet run scenarios/burst-32.yaml --settle 8s`, with 66d27f4c and c10dbb62 in turn. The floor, by c10dbb62's `fleet floor`, was 1.53 s before the first run and 1.26 s after the last.
Every run was valid and kept every promise.

| Seed | Ready after, s: c10dbb62 | 66d27f4c | Lost, %: c10dbb62 | 66d27f4c | CPU seconds a copy: c10dbb62 | 66d27f4c |
|---|---|---|---|---|---|---|
| 9101 | 2.38 | 2.32 | 15.6 | 15.8 | 1.81 | 2.01 |
| 9102 | 2.34 | 2.09 | 15.9 | 14.6 | 1.82 | 1.95 |
| 9103 | 2.44 | 2.02 | 16.2 | 14.6 | 1.90 | 1.90 |
| 9104 | | 2.06 | | 15.5 | | 1.96 |
| 9105 | | 2.14 | | 16.2 | | 1.98 |

**The answer.** What pulling gained is kept, and the scale-out is an eighth sooner. The loss has hardly moved.
The median is 1.37 times the first floor and 1.66 times the second. The two runs that lie next to a probe give 1.52 and 1.70, so **1.5 is not shown.**

**A wrong guess.** The records that saved up to a third of a copy's CPU on one machine saved nothing here. That figure included a cipher that has since been removed,
and this one is an estimate under load. The cause was not profiled.
