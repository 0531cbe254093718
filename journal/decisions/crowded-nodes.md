# A node on a crowded machine

**Problem.** In [the shop](../measurements/shop-on-one-machine.md) a call of 2 ms took 3 to 4 ms on idle cores, and 13 to 15 ms once three quarters of them were busy. Its caller holds an instance
meanwhile, so a quota of twice the need carried little over half the load. The roofline is the idle figure.

A node runs on [as few processors as carry its load](request-path.md). With one, all its requests wait whenever that thread waits for a core.

## Options

The settings changed every 3 s within one run, in turn. Each figure is the mean ms of a call of `pricing`, which calls `rates`, in one such turn.

| Test bed | As before | More processors | Short turns alone | Both | Both, and a niceness of -10 |
|---|---|---|---|---|---|
| Half the shop in Go, 8 nodes on 8 quiet cores. "More" is four | 50, 23, 17 | 23, 19, 15 | 39, 16, 18 | | 23, 13, 14, with two processors |
| The same at a later commit. "More" is two | 66, 60, 49, 50 | 47, 48, 46, 39 | | 44, 61, 39, 36 | |
| `shop-16`'s peak on a 32-vCPU EPYC, whose host withheld 4 to 9 cores. "More" is the rule below | 76, 102, 82 | 105, 83, 59 | | 86, 77, 64 | 44, 53 |
| The same at 70% of the peak | 52, 74 | 71, 53 | | 50, 58 | 35, 41 |

The second processor cost about 3% more CPU in all. The gain is clear on quiet cores, and within the noise on the large machine.

**Chosen:** while under half the machine's cores are idle, a node takes a processor for each quarter of a core that it uses. With more idle, nothing changes.
A crowd has [since](one-processor.md#processors) been told by the threads' own waits.

**Not chosen yet:** the niceness was best or equal nearly everywhere, and is the next thing to try. It was measured only on a plateau. In a ramp it would also favour the node's copies and its Go instances,
and [a heavier group for each node](cores.md) once did harm. With cgroups version 2 a node already has such weight; these machines have version 1. Short turns alone showed nothing.
Neither was committed: both were set from outside, on running nodes.

## Two smaller changes, whose gains were not measured

- **The memory guard** read every instance's size each 10 ms, which took 0.32 of a core over 16 nodes. It now waits up to 50 ms if the instances could not reach the limit sooner.
- **Nodes that share a machine** each had their part of its idle cores, whether or not they held the image. With one holder in a site of four, the checkout could grow into a quarter of what was meant for it.
  Arithmetic with that rule gives the 7 to 11 instances that it ran while it refused buyers, with 20 rights. Holders now have the others' parts too. Separate machines are not affected.
