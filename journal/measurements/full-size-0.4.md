# The main job at full size, with weights and scarce rights

**The question.** At c03f4e22 a few starved machines cost the sale 0.62%, and a lost site cost 10.4%. Do nodes' weights, fewer hops and rights that outlive a site mend that on 800 nodes,
where the slow tail and the large site's planner are real? And does the shop fit 200 machines at all? Thirty-two machines have neither a site of 136 nor that tail.

**The answers.** The sale loses 0.076 and 0.137%, and the better run misses its p99 by 2 ms. **The lost site still loses 5 to 6%, and the shop 4.9%, with half of its checkouts.**

**Test bed.** 200 rented machines of eight AMD EPYC cores, in eight regions 15 to 55 ms apart, with up to 3 ms inside a site. Traffic went through tunnels on the same cores. The sales had four nodes on each machine, and the shop one.
The command was `forktree-lab fleet run SCENARIO --standby on --settle 12s`, with `--concurrency default` for the shop. c03f4e22's figures are [from other machines](full-size-c03f4e22.md), whose hosts withheld 11% of the time,
so some of the gain is theirs. Every run is listed. All were valid, kept every promise and had no wrong answer. Three have their [whole tables](reports/time/).

| | `sale-800` | `sale-800` | `site-lost-800` | `site-lost-800` | `shop-200` |
|---|---|---|---|---|---|
| Commit; seed | f5af65f9; 75201 | 37967446; 75206 | f5af65f9; 75202 | 37967446; 75204 | 37967446; 75205 |
| **Lost** | **0.137%** | **0.076%** | **6.17%** | **5.09%** | **4.93%**; 4.62% without dead nodes |
| The must; the limit | 0.1; 0 | 0.1; 0 | 2; 0.19 | 2; 0.19 | 1; 0.2 |
| At c03f4e22 | 0.62 | | 10.4 | | not run |
| In the last second | 0.1% | 0 | 7.7% | 7.6% | |
| Typical request; slowest 1%, ms | 8.7; 121 | 6.4; 77 | 28; 221 | 30; 219 | checkout 214; 555 |
| Forwarded | 12% | 5.9% | 12% | 15% | 48% |
| Clones; the most instances | 7,067; 3,947 | 4,536; 3,897 | 5,966; 3,830 | 4,362; 3,913 | |
| A node's CPU for a request, from 305 µs | 323 | 307 | 307 | 306 | 1,076, calls included |
| Withheld by the hosts | 4.3% | 2.5% | 4.4% | 3.5% | 3.6% |

Between the two commits a node stopped refusing on a peer's old quote, and kept a new instance for a second. Both still had the only holder's early refusal, which eb57de01 took back.

## Where the time goes

| From the ramp's start: half of the nodes; 90%; the last | The sale, 75206 | The lost site, 75204 | The shop's checkout |
|---|---|---|---|
| Has a ready instance, s | 0; 0.46; 0.85 | 0; 0.46; 0.66 | 0; 6.7; 10 |
| Has its usual count for the peak, s | 2.4; 4.9; 6.3 | 2.6; 4.6; 6.3 | 2.8; 5.8; 6.6 |
| One clone, from order to first answer, ms | 13; 43; 459 | 17; 59; 532 | 472; 1,221; 4,886 |

| All cores, up to that 90% | The sale | The lost site | The shop |
|---|---|---|---|
| Instances | 18.7% | 19.7% | 27.2% |
| Nodes, with etcd | 13.1% | 13.5% | 23.5% |
| The lab | 9.6% | 9.8% | 4.6% |
| The kernel and tunnels | 2.5% | 3.6% | 12.8% |
| Withheld | 2.4% | 3.1% | 3.6% |
| Disk | 0 | 0 | 0.1% |
| Idle, or in a handler's own wait | 53.8% | 50.3% | 28.1% |

**The sale is still a tail.** In the first run the worst nodes were on starved machines in sites of two, which have nobody to shed to. In the second, five machines had half of the loss, and eight of the ten worst nodes were in one site.
They were not starved, and their answers were late. Something that the whole site shares, such as its planner or a link, is our guess.

**The lost site is short of rights for instances this slow.** 3,289 survived, and each gave 253 answers a second, so a request holds one for 3.95 ms where its work is 3. The sale then needs 3,560, which is 89% of the quota,
and the dead site has 19% of the buyers. 87% of the loss was refusals, spread over 122 machines. The nodes and their instances waited for a core about as long as they ran, though 42% of the cores were idle:
each node shares two with five instances and a generator. The simulator had expected about 0.5% for a hold of 3.8 ms and 5% for 4.2, so it is a cliff. Either the hold falls to 3.6 ms, or rights must come back.

**The shop is short of cores for its chain.** The checkout lost 46 to 61% before the site died, and the other functions 0.3 to 1.2% in all. It took 214 ms for 72 of work, so its 612 instances of eight lanes
could not carry 30,000 a second. The median node and its instances waited 53 s for cores in 10 s. A call cost about 2 ms in all. A quarter of the nodes' own time went on filling images,
half of that on the new prices, which were published after 6.3 s and never reached 99%. The chain's Java clones took half a second to start.

## Set-up

The deploy took 20 to 27 s, the first 160 instances 6 to 11 s, and the rest 56 to 77 s, which includes the disk caches and 5 s of quiet. At c03f4e22 they took 29, 26 and 91 s. We did not time the memory's part alone.

A first run of the shop, seed 75203, failed in its set-up. Two machines had another series of Linux, on which the servers' snapshots do not run, and one starting instance never became ready; we infer that it was pinned there.
Those two were replaced. Check `uname -r` on every machine first.

[Later runs](full-size-copies-0.4.md) have the burst, a reprice and the lost site again.
