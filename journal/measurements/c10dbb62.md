# The main job at c10dbb62, which is 0.2.0

Checkouts lost, in per cent, with real processes on 32-vCPU EPYC virtual machines whose hosts had other tenants. No run broke a promise or gave a wrong answer.

## With images on standby

`forktree bench scenarios/onsale-16.yaml --standby on`, one run each. Modelled cold starts lost 17.5 in `make demo`.

| Checkout | Lost | Cost | CPU seconds: instances, nodes |
|---|---|---|---|
| Go | 0 | 1.41 | 94, 40 |
| Go, `--extras ticker` | 23.3 | 2.33 | 187, 43 |
| Go, `--extras orders` | 37.3 | 2.93 | 141, 62 |
| Node.js | 30.3 | 2.69 | 141, 64 |
| the same, `--policy prestarted` | 29.0 | 2.73 | 153, 55 |
| Java | 66.1 | 5.74 | 182, 58 |

The functions of `five-sales-16` lost 6.3 to 19.8.

## When the image must move

`--standby evicted`, in turn with 0.1, with the same three seeds. Every run:

| | 0.1 (7b44b41) | c10dbb62 | Lazy forks in a run, then and now |
|---|---|---|---|
| `burst-16` | 7.05, 8.37, 6.25 | 12.87, 11.58, 10.05 | 34 to 59; 0 |

Nodes took a tenth or more CPU than in 0.1, and fewer images left the busiest node. One valid run with `--policy lazy-only` lost 14.9, so the lack of lazy forks is probably not the whole cause.
