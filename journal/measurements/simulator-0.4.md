# The simulator beside the runs of 0.4

**The question.** Is it within a factor of two of each real loss over 0.5%?

**The answer: in 13 runs of 17, and within 25% in nine. So the must is missed.** It is good at bursts, too hopeful about lazy servers, `random` placement, the shop and a server's reprice,
and too gloomy about a lost site on starved hosts.

## What was fitted

No default and no rule of the model changed. The simulator is that of 7b34c59b, and the real runs are of earlier commits. [One file of costs](reports/fleet/costs-rented.yaml) serves every run on machines.

- **The machines** are the medians of 32 probes, each with its scenario's links between sites.
- **An instance's hold.** `hand_over` was 226 µs, from before [instances were handed several requests ahead](../decisions/several-followers.md). That page measured 27 µs to write an answer and 82 to read the next request,
  so it is now 110. This is the only constant that we changed. It took the lost site of 128 nodes from 3.3% to 0.76, against a real 0.37, and moved the four others that we had seen by 1.3 points at most.
- **The share withheld and the cores' speed** come from each run's report, by `--like`. That reads processor time, and no loss.
- **The speed of new memory was not fitted.** It would enter through a publish, which the model has only as a delay.

The command:

    forktree-lab sim SCENARIO --costs journal/measurements/reports/fleet/costs-rented.yaml --like RUN/report.json --seed SEED --standby MODE

`--like` takes up to five runs, and one of 800 nodes took 4 to 7 minutes of a crowded core. So those had one run each, at the speed that was found for 128 nodes, 0.65, divided by how much more processor time a request really took.
Seeds 75204 and 75206 have left no report, so their withheld share is even. The shop had one run too, at 0.65. The runs on one machine have `--costs one-machine` as it was.

## Lost, in %

Each is one run, with the real run's seed. A * marks the five that had been simulated before the hold was changed; the rest were held out. All that finished are listed.

| Scenario, seed | Withheld | Real | Simulated | Ratio |
|---|---|---|---|---|
| `site-lost-800` on 128 nodes, 81021 * | 10 | 0.37 | 0.76 | |
| `site-lost-800`, 75204 | 3.5 | 5.1 | 7.6 | 1.5 |
| `site-lost-800`, 81101 | 22 | 7.3 | 15.1 | **2.1** |
| `sale-800`, 75206 | 2.5 | 0.076 | 0 | |
| `burst-32`, 81012 * | 10 | 19.8 | 19.0 | 0.96 |
| `burst-32`, 81034 * | 22 | 26.5 | 23.4 | 0.88 |
| The same in twelve sites, 81011 * | 10 | 23.4 | 22.7 | 0.97 |
| The same, 81033 | 12 | 23.1 | 27.9 | 1.2 |
| `uneven-32`, 81031 | 11 | 0.71 | 0.77 | 1.1 |
| The same, `random` | 18 | 8.3 | 1.4 | **0.16** |
| `one-show-32` in Go, 81023 * | 21 | 10.7 | 16.7 | 1.5 |
| The same, `full-only` | 18 | 27.3 | 23.9 | 0.87 |
| `one-show-32` in Node.js, 81061 | 23 | 40.3 | 26.8 | 0.66 |
| The same, `full-only` | 20 | 32.7 | 30.7 | 0.94 |
| `one-show-32` in Java, 81061 | 27 | 39.3 | 28.8 | 0.73 |
| `reprice-16` doubled, in Go, 81024 | 12 | 0 | **1.9** | |
| The same in Node.js | 10 | 11.5 | 3.8 | **0.33** |
| `shop-32`, 81022 | 12 | 1.27 | 0.10 | **0.08** |
| `burst-16` on one machine, 81050 | | 5.9 | 5.8 | 0.99 |
| `hard/small-sites-burst-24`, likewise | | 28.5 | 22.7 | 0.80 |
| `hard/starved-16`, 76003 | | 0.089 | 0 | |

`burst-200` was stopped unfinished after ten minutes of a core. `reprice-800`, `shop-200` and `site-lost-800` of seed 81104 gave no result in the time that we had, either.

## Why it misses

- **The lost site is a cliff.** On the starved hosts a simulated instance gave 209 answers a second, and a real one 237. That is 12% of the hold, and twice the loss. The model has no requests handed ahead,
  which we suppose matter most there.
- **A server's reprice is lost for the wrong reason.** The real one published after 7.8 and 14.8 s, and nearly all of its loss was answers at old prices. The model published after 2.9 s, since it knows no server's warm-up or checkpoint,
  and its loss was refusals. In Go it has such refusals too, where the real run had none.
- **Tracing costs a simulated holder nothing,** and a real one [much](../decisions/lazy-servers.md#the-last-pair-traced).
- The misses of `random` and of the shop were not traced.
