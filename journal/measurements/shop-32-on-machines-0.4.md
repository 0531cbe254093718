# The shop and a lost site on 32 machines

**The question.** Does `shop-32` hold with the default concurrency, one deadline for a chain and reused connections, and if not, where do its buyers and its cores go?
One machine cannot say, since `shop-16` already fills it. The same machines carry `full/site-lost-800` at 16%, the smallest size with its many small sites.
Eight machines first show that the scripts work.

**A second question,** for eight machines: why does a reprice take 10 s to publish there, when it takes 2 to 2.5 s on one machine?
[fresh-memory](../decisions/fresh-memory.md) has that answer.

**Test bed.** 32 rented machines of eight AMD EPYC cores, other ones for each commit, in four regions 15 to 55 ms apart and 2 to 3 ms within each. `forktree-lab fleet run --standby on --settle 12s`,
with `--concurrency default` for the shop. All runs below were valid, kept every promise and had no wrong answer. One has its [whole table](reports/time/shop-32-75303.md).

| `shop-32`: commit; seed | Lost in all (must: 1%) | Without dead nodes (0.4%) | Checkouts, likewise (1%) | Their typical time | New prices published; in force | Forwarded |
|---|---|---|---|---|---|---|
| 04995846; 75102 | 3.06% | 1.90% | 18.3% | 139 ms | 10.1; 17.6 s | 67% |
| f0dc4b73; 75109 | 2.34% | 1.22% | 13.6% | 153 ms | 4.5; 9.6 s | 73% |
| 39245b9d; 75301 | 3.96% | 3.17% | 34.4% | 185 ms | 10.3; 20.7 s | 62% |
| 39245b9d; 75302 | 1.00% | 0.36% | 2.7% | 120 ms | 5.3; 10.0 s | 59% |
| 39245b9d; 75303 | 2.09% | 1.42% | 14.3% | 161 ms | 6.1; 15.1 s | 57% |

**The checkout's hold decides the rest.** Its 36 surviving rights have 288 lanes, which allow 120 ms at 2,400 a second, and its work is 72 ms. The cores were 58% idle, but in the first run it ran on only seven nodes, which were crowded.
The other functions lost 0 to 1% beside what was at dead nodes. That was 1.1 to 1.2%, half of it because each generator tried the dead site's other nodes, which 6e345208 mends. It is now 0.6 to 0.8%.

**[Gathering a chain](../decisions/near-calls.md) is not shown to pay here.** The last three runs have it, and their median is hardly better than the run before. It cut the hops, but nodes took 1,600 to 2,000 µs for a request, where they had taken 1,000.
In seed 75301 a quarter of their time went on the new prices, and 14% on loading images from their disks, which gathering asks for during the ramp. Both need [new memory](../decisions/fresh-memory.md), as clones do.
The loss follows the reprice: the one run whose prices were in force in 10 s nearly met the musts. Why one publish took 10 s was not traced; an evicted base would explain about half of the difference.
So the next things to try are a quicker reprice, and a chain's images placed together by standby, before any sale.

| `site-lost-800` at 16%: commit; seed | Lost | Instances that survived, for 432 instances' work | Answers a second from each | Forwarded |
|---|---|---|---|---|
| 04995846; 75103 | 8.9% | 482 | 258 | 19% |
| f0dc4b73; 75108 | 3.4% | 541 | 255 | 11% |

Its dead site has 26% of the buyers. In the first run, machines whose hosts withheld nothing still differed 2.5 times in the processor time of a request.

**Runs on eight machines** were rehearsals, at a quarter of the shop's rate. One lost 3.1%. One had its checkout's deploy fail on a single 502 from a callee, on machines with two series of Linux; the cause was not found.
One was given too little patience, and one was fetched before its last summary was written. `site-lost-800` at 4%, in four equal sites, lost 6.6% at f5af65f9.
