# Instances stay between waves

**Problem.** A count fell within 0.2 to 2 s plus four start times, whatever `idle` said. So each wave paid for the same starts again, on the cores that
its requests needed. `hard/waves-12` lost 4 to 6% on five cores, and nothing with its instances started beforehand.

**Decision.** The most instances that requests have kept busy within the last `idle` stay, while nobody else wants their room or rights.

- It is what was busy, and not what was planned. A forecast's overshoot and the margin go as before, so a steady sale costs what it did.
- It only raises the targets of nodes that have such instances. It is no claim to room, rights or images, and starts nothing.
- They all go once another function wants more than the site's free room. Left to the division of room, they went only as fast as the other's demand rose,
  and 9 of 22 were still there a second after its ramp.
- The lead tells each site how many rights the others lack, since only unused rights move quickly. Without that, a wave at another site had 22 of its 28 instances after 0.9 s.
- A scale request ends the memory, so that an owner can still end instances.

Simulated, with `--standby on` and seeds 21 and 22. None of these lost a request either way.

| | Cost ratio: before | after | Forks: before | after |
|---|---|---|---|---|
| `onsale-16`, `burst-16`, `false-alarm-40` | 1.31, 1.38, 1.56 to 1.68 | the same | | the same |
| `second-wave-16` | 1.49 to 1.50 | 2.42 to 2.46 | 137 to 151 | 86 to 88 |
| `five-sales-16`, each function | 1.90 to 1.99 | 1.91 to 2.70 | 83 to 98 | 80 to 97 |
| `hard/waves-12` | 2.57 to 2.60 | 4.96 to 5.02 | 353 to 360 | 115 to 122 |

That is the price: idle instances count in the cost ratio, though they take only memory and room that nobody wants. A shorter `idle` lowers it.

[Real runs of `waves-12`](start-cost.md#go-functions) lost 2.0 and 4.9% with this alone, for 6.0 and 11.7. Their cost ratio rose from about 4 to 6.

Replicas that start in 2 s, with `idle: 5m` and four waves of about 620 requests, 25 s apart, lost 164, 140, 134 and 111. Now they lose 126, 0, 0 and 0, and in a second run 115, 0, 0 and 0.

A wave that moves to another site finds the rights in use. With a quota of 28 for 20 busy instances, that site reached 20 instances after 3 s in place of 2.
Its buyers were served by the first site's meanwhile, with the same p99 and none lost.

**A wrong guess: idle instances harm nobody.** They used up the rights, so a node whose lanes were held by slow requests was told that the site could start no more, and held
its clients to their shares. One request in 1,268 was refused beside ten free lanes, in 14 of 600 runs of a test. They now count as instances that could start, and it is none of 600.

Not tried: keeping instances only where a start outlasts the deadline. Clones start in 25 ms on idle cores, and it is on full ones that they are missed.
