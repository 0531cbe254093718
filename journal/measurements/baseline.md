# The baseline: c0914b6

Later versions are measured against c0914b6, the first untuned version whose load generator keeps up. Runs of an earlier
one, f65e3e8, were all invalid because the generator starved.

**It was measured afterwards.** The plan was to record it before any tuning. It was in fact chosen and run once the tuning
was done, in turn with 3b982a2, on a 32-vCPU AMD EPYC virtual machine running nothing else, on a host with other tenants.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `onsale-16` lost, % | 0.89 | 1.04 | 2.40 | 0.65 | 1.00 |
| with `--policy cold` | 12.2 | 14.0 | 11.4 | not run | not run |
| p99, ms | 115 | 156 | 193 | 124 | 144 |
| cost | 1.88 | 1.81 | 1.96 | 1.82 | 1.82 |
| `burst-16` lost, % | 12.1 | 12.5 | 13.3 | 13.4 | 14.7 |
| capacity, s | 1.8 | 1.7 | 1.7 | 1.9 | 2.1 |
| scale-out, s | 1.89 | 1.82 | 1.64 | 2.00 | 2.07 |
| tree depth | 5 | 5 | 5 | 7 | 5 |
| most images into a site | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |

What a first version had to show:

- Valid runs, with no broken promise and no wrong answer: **met**, in all 13.
- At most a fifth of `cold`'s losses: **met at the median** (a twelfth), and **just missed on seed 3** (0.21 of them).
- A tree at least two deep, and at most 1.5 images into a site: **met**.
- Scaling out and in under a stock client was not run on this commit.

The gain since is in [the figures of 0.1](performance-0.1-and-0.2.md).
