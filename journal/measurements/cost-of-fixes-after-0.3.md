# What the fixes after 0.3 cost

`forktree-lab bench scenarios/onsale-16.yaml --standby on`, with the scenario's seed, on a 32-vCPU AMD EPYC virtual machine that ran
nothing else. The two commits ran in turn, three times each. No run was invalid, or reported a violation.

| Checkout | Lost by a219218a, % | Lost by 53d3c69b, % |
|---|---|---|
| Go | 0, 0, 0 | 0, 0, 0 |
| Node.js, one request at a time (`--runtime node`) | 3.6, 2.6, 1.8 | 16.6, 26.0, 24.8 |

The likely cause is that connections to a server are no longer kept by default, which was the fix of K22. That was not measured by
itself. The runs of Node.js with `--concurrency 8` were cut off by their time limit. Java was not run.

After the second batch of fixes, in Go, and likewise in turn:

| Scenario | Lost by a219218a, % | Lost by 6c291718, % |
|---|---|---|
| `onsale-16`, with `--standby on` | 0, 0, 0 | 0, 0, 0 |
| `burst-16` | 9.8, 7.4, 8.4 | 8.4, 7.8, 8.2 |

An earlier set of three kept only each run's first 4 s. By then `burst-16` had lost 15,693, 16,869 and 18,066 requests at a219218a, and
17,726, 19,793 and 14,325 at 6c291718. One of those runs of a219218a exited with 1, for a reason that was not kept.
