# Starved nodes, a silent site and browsers on an idle machine

`forktree-lab bench scenarios/hard/NAME.yaml --standby on`, on a virtual machine of 32 EPYC cores that ran nothing else. Its speed varied: the same load took 33 to 66% of the cores.
"Now" is 6f9d548f and "before" is 04995846. Every run is listed, with the end of its seed (760xx), and all kept every promise. A † marks an invalid run, whose generator fell behind.

| Lost, % | Must | Now | Before |
|---|---|---|---|
| `starved-16` | 0.5 | 0.089 (03), 0.063 (06), 0.051 (09), 0.008 (10), 1.96† (11) | |
| `shop-silent-site-16`, on 32 cores | 1 | 0.79 (02), 0.86 (05) | |
| The same on ten cores, which its file asks for | 1 | 61 (12), 73 (14), 61 (16) | 68 (13), 71 (15) |
| `browsers-16` in Go | 0.1 | 47† (01), 1.9 (08) | 21 (07) |
| The same in Node.js, with the default concurrency | 0.1 | 32† (04) | |

**Ten of these cores cannot carry the silent site's shop,** with either version: they were 91 to 94% busy. Instances took 5.2 ms for a checkout, and nodes 4.3 now and 4.7 before.

**The browsers miss by far.** In the two Go runs that lost most, the cores were about 80% busy. The generator took 1,120 µs for a request, the nodes 810 to 850, and the instances 540 to 640.
So the test needs a cheaper generator, or one on other machines, before it can say what the nodes could carry.
