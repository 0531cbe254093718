# Copies on machines

**The questions.** What holds the last images of a burst, which were all in small sites at c03f4e22? Does heat beat chance where links are slow and nobody has said so?
And do lazy forks pay? One machine has neither hosts that differ nor links that cost processor time. Thirty-two machines are the fewest with a dozen sites, and eight first show that the scripts work.

**Test bed.** 32 rented machines in four regions 15 to 55 ms apart, with four cores unless it says eight. `forktree-lab fleet run --settle 12s`. The hosts withheld more as the hour went on, from about 10% to 29%,
so **only runs in one row compare**. Every run is listed. All that started were valid, kept every promise and had no wrong answer. The commits are those of the runs, some of which were rebased before they landed.

| Lost, % | Seed | The default | Beside it |
|---|---|---|---|
| `burst-32`, dec84c24 | 81003 | 24.0; ready in 3.4 s | |
| The same with [spare sources](../decisions/spares.md) | 81012 | 19.8; 2.60 s | without: 20.1; 2.62 s. The bare copy: 2.14 s |
| With holders at different offsets too | 81034 | 26.5; 3.6 s | 21% withheld |
| That load in twelve sites, dec84c24 | 81002 | 36.0; 9.5 s | half of the fleet hung behind one starved holder |
| The same with spare sources | 81011 | 23.4; 3.15 s | without: 31.2; 4.45 s |
| With offsets too | 81033 | 23.1; 3.25 s | |
| `uneven-32`, dec84c24 | 81005 | 3.8 | `random`: 3.6 |
| With both changes, **on eight cores** | 81031; 81032 | 0.71; 1.09 | `random`: 8.3; 12.4 |
| `one-show-32` in Go, dec84c24 | 81004 | 9.6 | `full-only`: 15.4 |
| With [the changes for servers](../decisions/lazy-servers.md), in part | 81023 | Go 10.7; Node.js 24.8, 31.7; Java 40.4, 37.9 | `full-only`: 27.3; 54.2; 41.0 |
| With all of them, dace36e6 | 81061 | **Node.js 40.3**; Java 39.3 | `full-only`: **32.7**; 42.4 |

Heat's must is shown only on eight cores, where the target names four. Lazy forks miss a third of `full-only`'s loss in every language, and in the last pair Node.js did worse with them.

## Releases and the shop

These had `--standby on`. `reprice-16` was doubled onto the 32 machines.

| `reprice-16` | Lost, % | The small change: published; in force, s | The whole change |
|---|---|---|---|
| Go, b921ba2e | 0 | 4.4; 5.0 | 4.3; 12.2 |
| Node.js, b921ba2e | 11.5 | 7.8; 15.3 | 14.8; over 18 |
| Node.js, ea6e8a66, eight cores | 5.0 | 6.6; 15.4 | 9.5; over 18 |
| Java, likewise | 6.0 | 6.3; 17.8 | 10.2; over 18 |

| `shop-32`, eight cores, `--concurrency default` | Seed | Withheld, % | Lost; without dead nodes; checkouts, % | New prices in force, s |
|---|---|---|---|---|
| Before the [notice of a release](../decisions/notice-of-a-release.md), with timers added ([its table](reports/time/shop-32-81022.md)) | 81022 | 14 | 0.94; 0.26; 2.5 | 6.7 |
| The same without gathering a chain | 81022 | | 2.2; 1.5; 18 | 7.1 |
| b921ba2e | 81022 | 12 | 1.27; 0.60; 6.6 | 4.6 |
| b921ba2e | 81042 | 29 | 4.3; 3.5; 38 | 12.5 |
| ea6e8a66 | 81042 | 25 | 4.9; 4.1; 45 | 6.1 |

We had guessed that the checkout's loss follows the reprice. It does not: with prices in force in 5 to 7 s it lost from 2.5 to 45%, and went with the hosts, or with the seed. Its 35 surviving rights allow 117 ms a request, and it took 128 to 205.
A sixth run, at dace36e6, failed in the checkout's deploy on a callee's 502; [a sample is now sent again](../decisions/samples-whose-calls-fail.md) after such a call.

## On one quiet machine of 32 cores

| | Before, in turn | Now |
|---|---|---|
| `burst-16`, seeds 81050 to 81052, lost % | c03f4e22: 10.1, 6.8, 7.1 | 5.9, 7.5, 6.5 |
| `hard/small-sites-burst-24`, likewise | 32.2, 30.1, 33.2 | 28.5, 29.9, 29.2, with a cheaper link model |
| `hard/browsers-16` in Go, seeds 80050 to 80052 | b37a7f11, a dearer generator: 1.6 (invalid), 0, 0.43 | 83e7de59: 0, 0, 0.38 |
| The same in Node.js, `--concurrency default` | | 0, 0.66, 0 |
| `reprice-16` in Node.js, seed 81201: lost %; the two changes in force, s | dec84c24: 64.7; 31, over 18, on a starved host | 0d2c6cec: 0.10; 3.9, 10.8 |
| The same in Go, seed 81202 | | 0; 2.9, 6.0 |
| `queue-16`, seed 82001: 200,095 buyers | | 99.998% in order; none refused once in; 95.8% of the capacity used |
| `onsale-16`, seeds 82010 to 82012, at 8519538d: lost %; a node's µs for a request | No room: 0, 0, 0; 252, 279, 299 | `waiting_room: true`: 0, 0, 0; 254, 288, 304 |

In `queue-16` 4.5% of the buyers had a step that was late or at the dead site, and 3,719 of those 9,036 were at the dead site. In `browsers-16` a node took 650 to 840 µs for a request, and the generator 390 to 440.
