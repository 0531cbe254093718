# Where a shop's images and clones go

All figures are simulated. [lost-site.md](lost-site.md) has the rules for rights.

## The problem

A site of `shop-32` uses about 15% of its cores at the peak. Yet traces of single nodes showed them full whenever checkouts were lost:

- By quota for each byte, the checkout got one holder in a site. Browsing, which had seven others, filled that node's room.
- Every function wanted spare holders when the buyers came. One step ordered twelve copies of a 2.4 GB image, each for a few places.
- Each new holder had the instances spread evenly again, at 100 ms of CPU each.

So the roofline is to copy nothing during the sale: the standby images nearly suffice.

## What we chose

| Rule | Without it: in all | Worst function but the checkout | Runs with a function over 1% |
|---|---|---|---|
| (all of them) | 0.095, 0.113 | 0.21, 0.49 | 0 of 20 |
| A holder's part halves for each quarter of its room that others are expected to take | 0.120, 0.232 | 0.55, 2.38 | 3 of 12 |
| Instances stay where they are | 0.102, 0.147 | 0.33, 1.24 | 1 |
| Copies avoid nodes where a higher priority is busy | 0.110, 0.274 | 0.45, 2.97 | 1 |
| A third of a site copies at once, counting all functions, and a copy must repay its cores | 0.103, 0.198 | 0.34, 1.83 | 1 |
| Copies go gently while the fleet's holders suffice | 0.096, 0.112 | 0.19, 0.28 | 0 |
| One function's restores take a quarter of a node's cores | 0.103, 0.195 | 0.32, 1.80 | 1 |

That is `shop-32` just before 30458dd0, from seed 101, in per cent: mean, worst. The checkout lost 0.45 to 0.48% in every row.
Only the first rule stands out from chance. Where nodes share their cores, two others do. `shop-faults-16 --costs one-machine`, twelve seeds:

| | In all | Checkout | Runs over 1% |
|---|---|---|---|
| All rules | 0.21, 0.55 | 1.0, 2.8 | 4 |
| None of 30458dd0 | 2.23, 5.29 | 13.7, 29.9 | 12 |
| No gentle copies | 0.63, 1.31 | 4.7, 10.9 | 8 |
| No holders added for the loss of a site | 0.93, 2.32 | 4.4, 8.8 | 11 |
| No limit on restores | 0.23, 0.89 | 1.2, 5.0 | 2 |

In standby, a higher priority gets its first copy first, and its further ones are worth up to four times as much. That gave the checkout two
holders in each site of `shop-32`. We did not measure this by itself, and the factor was not searched.

## Wrong guesses

- **That a copy could go gently whenever the planned holders sufficed.** Those included the gentle copies, so they were never hurried. In
  `two-tenants-16` with 1,000 MB a node, the checkout lost 0.3 to 0.5% for none. Only holders that serve count now, and no copy waits for a lower priority.
- **That the lead would say when to hurry.** It can be lost with the site. On five sites of twenty nodes, `search` lost 2.0% while its copies
  crawled for another second. Starting three at once, and sooner, left that at 2.3%. A site that hurries on its own queues lost 0.73% (one seed).
- **That all functions' restores should be limited.** On a shared machine that left the checkout one restore at a time, and a real run found it
  short of instances. Only lower priorities are limited now.
- That gentle copies could go to any node (0.110, 0.258), or that they should be hurried 0.7 s ahead of need (0.101, 0.134).

## Coming to rest

`shop-32` took 96 to 110 s of the 120 allowed. Memory was full after 45 s, and the disks set the pace: 100 MB/s of image is only about
60 MB/s on a link. Paced by compressed bytes it takes 63 to 73 s. With the costs of rented machines it still took 130 s, since a third of their
links fell below the 400 MB/s at which a node was taken not to notice a copy. At 300 MB/s it takes 84 s at most.

## Results

Just before 30458dd0, from seed 101. Lost, in per cent: mean, worst.

| | Seeds | In all | Of that, in flight | Worst function |
|---|---|---|---|---|
| `shop-32` | 20 | 0.095, 0.113 | 0.094 | 0.58 |
| `shop-faults-16` | 20 | 0.109, 0.156 | 0.108 | 0.59 |
| `shop-16` | 10 | 0.000, 0.000 | | 0.00 |
| `--policy random` | 10 | 0.000, 0.004 | | 0.02 |
| `shop-16 --costs one-machine` | 10 | 0.070, 0.578 | | 2.73 |
| `--policy random` | 10 | 0.275, 2.088 | | 7.67 |

At f7f22a4c, from seed 121, the three scenarios lost only what was in flight (four, five and five seeds).

`random` keeps all the rules but the first. **On shared cores the limits are missed on some seeds.** In those that we traced, three or four copies
at full speed ran at once. At 8162416a, one of six seeds of `shop-faults-16` still lost 2.1% of its checkouts there.

`onsale-16`, `stadium-20`, `calm-32` and `five-sales-16` lost nothing before or after, and their instance-seconds moved by under 1.5% (three seeds).
`shop-16 --standby evicted` may have become worse: 0.115, 0.921, against 0.075, 0.402 without the rules for crowded sites (ten seeds).
