# A release does its work during the warm-up

**Problem.** In `shop-32` on machines, new prices took 5 to 10 s to publish and 10 to 21 s to be in force, and [the loss followed that](../measurements/shop-32-on-machines-0.4.md).
Every step waited for the one before, and most of them for [new memory](fresh-memory.md), which a rented machine supplies at 250 MB/s.

**The limit.** A server's fresh start shares no chunk with the last, so each node must write a whole image: 1 CPU-s, and 3 s of new memory. Publishing must name and store it twice.
For the Node.js checkout that is 8.5 CPU-s on the publisher and 5.5 on the second node, by a profile. **LZ4 is 3 s of each.** On eight idle cores the two take about 2 s.

## What changed

| | What it takes off the path; reasoned from timelines, unless a row below shows it |
|---|---|
| **Notice** (d096a564). A deploy writes a record that lapses after 30 s. Each node that holds the image touches a blank for its successor | 3 s of new memory on every node |
| The publisher loads and indexes the base, and touches the room for compressed chunks, beside the warm-up (the same) | 1 s of new memory and 0.9 CPU-s; 2.5 s more for an evicted base |
| **Both stored copies at once** (05ab1ee6). The second node fetches from the sealed snapshot, and is chosen while that is sealed | the first copy's write and sync |
| A node with two idle cores does not hold its copy back (the same) | up to half of the copy's time |
| Patches are made before the first copy is written, and a node with a machine to itself uses all idle cores (a33d08ca) | reasoned, from the profile |
| After new data, the patch back skips chunks that share nothing | up to 2.7 s that one Java release waited for it, at a peak |
| A node with four clones or more does not wait for a spare right (ac339fc0) | 2.7 s at a full quota, by the events |

The blank is outside the standby limit and gives way to any image or instance. It is not touched while under a quarter of the cores are idle. Its price is an image's worth of memory
for as long as a warm-up lasts, and up to 30 s after a failed one. A node without room for two images makes none: the first version did, and a fault test saw that it no longer overwrote its old image.

**The lab flatters the notice.** A `warmed` publish waits for its turn, so every blank is finished. A real deploy's warm-up takes 4 s or more, and 2 s of publishing follow, which is enough
for 600 MB. A refresh hook can be quicker, and then gains in proportion.

## On one machine

`reprice-16` cut to two sites of three nodes and 4,500 requests a second, on ten cores of a 32-core virtual machine whose other cores were busy. Seconds until published, and until in force.
"Before" is dec84c24. The code after it changed between the rows, so each names what it had.

| Runtime, seed | | Lost, % | 1% of the data | All of it, at the peak | Cores busy, % |
|---|---|---|---|---|---|
| Node.js, 8101 | Before | 0.001 | 3.0; 4.8 | 5.0; over 10 | 66 |
| | The notice alone | 0.004 | 3.0; 4.3 | 5.7; over 10 | |
| | And both copies at once | 0 | 2.9; 4.4 | 4.0; 7.9 | |
| Go, 8101 | The notice alone | 0 | 3.6; 5.6 | 3.3; 5.8 | |
| | And both copies at once | 0 | 2.2; 2.9 | 2.9; 5.6 | |
| Node.js, 8112 | Before | 1.27 | 3.9; 12.1 | 7.4; 12.6 | 83 |
| | Both copies at once | 0.36 | 3.2; 4.9 | 5.7; over 14 | 76 |
| Node.js, 8113 | Before | 0.005 | 3.4; 7.4 | 5.0; 10.0 | 71 |
| | a33d08ca | 0.004 | 3.6; 5.7 | 3.1; 6.8 | 65 |
| Java, 8111 | Before | 0.57 | 4.1; 11.8 | 8.3; over 14 | 80 |
| | Both copies at once | 2.33 | 4.5; 5.0 | 11.1; over 14 | 82 |
| Go, 8114 | Before | 0 | 2.8; 4.4 | 4.2; 8.2 | 70 |
| | a33d08ca | 0 | 5.0; 9.6 | 5.8; over 14 | 94 |
| Node.js, 8115 | a33d08ca | 1.73 | 7.4; 14.0 | 6.3; over 14 | 88 |

Tests took two of the ten cores during parts of seeds 8111 and 8112. The last three rows ran beside the whole suite: in seed 8114 other programs took 71 CPU-s before, and 107 after.
Java's loss was all in the ramp, where four of six nodes had no image. Here memory is seldom new, so **the notice gains little by itself**; it is for machines.

## On machines

One run each, on other machines for most rows.

| | Lost, % | 1% of the data | All of it, at the peak |
|---|---|---|---|
| `shop-32`, [before](../measurements/shop-32-on-machines-0.4.md), three runs | | 5.3 to 10.3; 10.0 to 20.7 | |
| Before, on other machines, seed 81022; the second run without gathering | 0.94, 2.23 | 4.2, 4.8; 6.7, 7.1 | |
| With the notice and both copies at once, on that seed | 1.27 | 3.1; **4.6** | |
| Seed 81042, on hosts that withheld a quarter of the time | 4.87 | 5.0; 6.1 | |
| `reprice-16` doubled, four cores, Go | 0 | 4.4; 5.0 | 4.3; 12.2 |
| The same in Node.js | 11.5 | 7.8; 15.3 | 14.8; over 18 |
| The same on eight cores, a33d08ca | 5.0 | 6.6; 15.4 | 9.5; over 18 |

**The shop's prices are in force before its ramp, but its loss has not fallen** in these runs. So the reprice was not its only cause.

In Go, half of the nodes had the new image 0.3 s after the publish, and the last after 1.3. **Node.js misses the target there.** Nearly all of its loss on eight cores was answers from old data.
Its 15.4 s were 2.5 at the publisher and 4 at a second node on a slow machine. Then half of the nodes had the image in 0.8 s, but five slow ones took 3 to 5. Those waited 3 s for a spare right,
and replaced eight clones in 2.5.

**Two mistakes.** The first rule against that wait (6ffe3f2b) missed every start over 100 ms, and so all servers; it was mended after these runs, in ac339fc0, and has since been timed only [on one machine](../measurements/copies-on-machines-0.4.md#on-one-quiet-machine-of-32-cores). And the patch back at first
skipped unshared chunks always. A test of a rollback's bytes then failed once in four, and passed four times after the change back. We infer that mostly empty pages had travelled plain.

## Not built

- **Sharing pages between two images.** It would serve only Go and refreshed servers, whose nodes now take 0.3 s. Clones would need a mapping for each run of chunks, and would lose huge pages.
- **Patching a base in place.** The nodes that matter are running it, deltas read from all over it, and a server's memory is never reused.
- **Publishing with only a patch on the second node.** That copy would depend on its base, and "stored twice" would mean less.
- **S2 in place of LZ4.** On the JDK and on Node.js's binary it packs twice as fast (680 MB/s for 320) and unpacks half as fast, and the last release's nodes could not read it.
- **Storing a successor uncompressed** would halve both nodes' work. But it would take 45% more disk for good, and far more for heaps that pack well. It was [built later](quick-successors.md), for those that do not.
- **Building the image before the commit.** No planner has a tree for an unpublished snapshot, and 800 nodes would fetch its patch from one.

## What stands in the way

A publisher that is busy with buyers gets about one core for its 8.5 CPU-s. Sealing on the idlest node would cure that, but the warm-up, which comes long before, decides the node.
The second node is chosen for having the base, and may be on a slow machine; asking two at once was not tried. And a release is in force only when the slowest machines have it,
which go on selling old data meanwhile. They could forward their buyers once most of the fleet has the new image.

**`reprice-16` holds no Java image on standby.** With its JDK the image has 1,028 MB, and the scenario allows 1,024. So that run is a burst from two holders, whatever a release does.
That is why [earlier runs](../measurements/reprice.md) found only four nodes with an image.
