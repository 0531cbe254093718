# The sale on eight machines, after the first speed work

**The question.** One machine cannot show whether several nodes on a machine, fencing and `time.md` work over real links, which a run at full size depends on. Nor can
it show what a request now costs a node there, beside the 230 µs of [c03f4e22](full-size-c03f4e22.md). Eight machines are the fewest that carry `full/sale-32`.

**Test bed.** 119c4461 on eight rented machines of eight AMD EPYC cores, with four nodes and their generators on each, in four sites 15 to 55 ms apart. Traffic went through
tunnels on the same cores. The checkout was the Go one. Each figure is one run of `forktree-lab fleet run --standby on --settle 12s`, and c03f4e22's are from other machines.
All three runs were valid, kept every promise and gave no wrong answer. The second and third add `{at_s: 7, do: kill, target: busiest-site}`, which strands 60 of the 160 rights.

| | The sale | The busiest site dies | The same, with `fence_after_s: 1` and `--confirm-power` |
|---|---|---|---|
| Seed | 74101 | 74102 | 74103 |
| **Lost** | **0** | **11.5%** | **10.5%** |
| At c03f4e22 | 0 | 13.9% | |
| The limit, if all rights could be used | 0 | 0.5% | 0.5% |
| Of the lost: refused; at dead nodes | | 93%; 7% | 91%; 8% |
| Typical request; slowest 1% | 4.6; 22 ms | 27; 149 ms | 21; 146 ms |
| A node's CPU for a request, from 230 µs | 187 µs | 196 µs | |
| Requests that took a hop | 4% | 10% | |

| The sale's phases, from the ramp's start | Half of the nodes | 90% | The last |
|---|---|---|---|
| Has a ready instance | 0.23 s | 0.54 s | 0.79 s |
| Has its usual count for the peak, which comes at 3 s | 2.6 s | 3.6 s | 4.2 s |
| One clone, from order to first answer | 12 ms | 30 ms | 172 ms |

Up to that 90%, instances took 12.9% of the cores, nodes 8.4%, the lab 6.1%, and the kernel and tunnels 1.1%. The hosts withheld 3.6%, the disk took none, and 68% were idle.
The last four nodes were the one machine of the smallest site, whose nodes each had an eighth more buyers than the median.

**What stands in the way of the lost site.** The 100 surviving instances answered 29,300 a second, or 293 each where 333 are possible, and the sale needs 36,000. So even perfect
instances would lose 7.5% while the rights are stranded. Fencing ran, but began 3.4 s after the kill, for a patience of 1 s, and instances grew again only in the run's last second.
Why it began so late was not traced. At this size the loss stays until fencing is quicker, or the quota outlives the site.
