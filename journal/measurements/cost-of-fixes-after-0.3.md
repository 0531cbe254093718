# What the fixes after 0.3 cost

`forktree-lab bench scenarios/onsale-16.yaml --standby on`, with the scenario's seed, on a 32-vCPU AMD EPYC virtual machine that ran
nothing else. The two commits ran in turn, three times each. No run was invalid, or reported a violation.

| Checkout | Lost by a219218a, % | Lost by 53d3c69b, % |
|---|---|---|
| Go | 0, 0, 0 | 0, 0, 0 |
| Node.js, one request at a time (`--runtime node`) | 3.6, 2.6, 1.8 | 16.6, 26.0, 24.8 |

The likely cause is that connections to a server are no longer kept by default, which was the fix of K22. That was not measured by
itself. The runs of Node.js with `--concurrency 8` were cut off by their time limit. Java and `burst-16` were not run.
