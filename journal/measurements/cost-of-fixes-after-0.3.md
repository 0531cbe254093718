# What the fixes after 0.3 cost

`forktree-lab bench scenarios/NAME.yaml`, with the scenario's seed, on a 32-vCPU AMD EPYC virtual machine that ran nothing else,
though its host had other tenants. a219218a and the later commit ran in turn, three times each. `onsale-16` had `--standby on`,
and its servers took one request at a time.

| Scenario | Later commit | Lost by a219218a, % | Lost by the later commit, % |
|---|---|---|---|
| `onsale-16`, Go | c03f4e22 | 0, 0, 0 | 0, 0, 0 |
| `onsale-16`, Node.js | c03f4e22 | 2.4, 0.64, 0.02 | 24.1, 22.9, 32.6 |
| `onsale-16`, Java | 5392ff9c | 30.2‡, 93.0‡, 3.3 | 36.6, 57.3, 28.0 |
| `burst-16` | c03f4e22 | 8.1, 9.2, 25.4‡ | 7.7, 8.8, 10.5 |

‡ The run is invalid, because the load generator fell over 25 ms behind. Every other run was valid and kept the promises.

The host withheld much of the cores in Java's runs: 294, 670 and 24 core-seconds from a219218a's, and 939, 207 and 111 from the
others. So they show that Java loses far more than it did, but not how much more. A first try at Java had a limit of 150 s, which
cut off four runs of six. In it a219218a lost 15.1% in the one run that reported, and c03f4e22 lost 38.6% and 30.3%.

The likely cause of the servers' loss is that connections to them are no longer kept by default, which was the fix of K22. That was
not measured by itself. The fixes after those commits were not measured. They are of stops, HTTP/2, drains, rollbacks and callees.

## Earlier sets

| Scenario | Later commit | Lost by a219218a, % | Lost by the later commit, % |
|---|---|---|---|
| `onsale-16`, Go | 53d3c69b | 0, 0, 0 | 0, 0, 0 |
| `onsale-16`, Node.js | 53d3c69b | 3.6, 2.6, 1.8 | 16.6, 26.0, 24.8 |
| `onsale-16`, Go | 6c291718 | 0, 0, 0 | 0, 0, 0 |
| `burst-16` | 6c291718 | 9.8, 7.4, 8.4 | 8.4, 7.8, 8.2 |

The runs of Node.js with `--concurrency 8` were cut off by their time limit.

One more set of three kept only each run's first 4 s. By then `burst-16` had lost 15,693, 16,869 and 18,066 requests at a219218a, and
17,726, 19,793 and 14,325 at 6c291718. One of those runs of a219218a exited with 1, for a reason that was not kept.
