# The busiest site gives up rights before it is lost

## The problem

A dead site keeps its rights. `full/site-lost-800` lost 10.4% on machines, and `full/sale-32` with the same kill 11.5%, nearly all refused for want of
instances. [lost-site.md](lost-site.md) had held a chain of calls to each site's share by nodes. Other functions had no limit.

The survivors serve their rights divided by the hold, so after the loss **each right that the dead site did not have is one instance's worth of buyers**.
Nothing that happens after the death can make up for it.

## The options

These are simulated. Nodes have two cores, and 2 ms between them. With the speed set so, `sale-32` lost 12.0% with its site, where machines lost 11.5%.
The larger fleet is `site-lost-800` at a fifth: 160 nodes in 17 sites, 180,000 requests a second, a quota of 800, and uneven hosts. Its dead site has 22.5% of the buyers.
On slow cores a request holds its instance for 4.2 ms and it loses what the 800 did; on quicker ones it is about 3.8. Each cell is one run, or two seeds.

| Lost with the site, %; in the last second | `sale-32` | 160, slow cores | 160, quicker |
|---|---|---|---|
| Before | 12.0; 20 | 10.7, 10.7; 18 | 4.2; 7.7 |
| Only spare rights leave the busiest site | 12.0; 21 | 10.4, 10.7; 18 | |
| It also passes 5% of all buyers to other sites | 5.2; 8.2 | 6.5, 6.6; 11 | 1.2; 1.4 |
| 8% | 4.6; 7.4 | 5.0; 8.7 | 0.6; 0.3 |
| **8%, as built** | **3.9; 7.0** | **5.1; 9.2** | **0.24; 0.2** |

| With no fault: lost; slowest 1%; transactions of the ledger | | | |
|---|---|---|---|
| Before | 0; 10 ms; 54 | 0; 47 to 59 ms; 194 | 0; 18 ms; 174 |
| 8% | 0; 36 ms; 37 | 0; 50 ms; 288 | 0; 37 ms; 312 |

**Our first guess, to move only the spare rights, gained nothing.** Where sites are sized to their buyers, the busiest needs its whole share at the peak. It stays for a large
site with few buyers. The gain comes from running some of the busiest site's instances elsewhere, and it costs those buyers a hop in every such sale, fault or none.
We took that trade, since a hop is within the deadline and a refusal is not, and a quota with the advised margin does not pay it.

The shares of 0, 5 and 8% were one constant, and only the last was committed. With real processes:

| Lost with the busiest site, % | Before | After |
|---|---|---|
| 16 nodes in six sites on ten shared cores; 1,900 requests a second of 40 ms, and a quota of 100; two seeds | 4.2, 3.9 | 0.50, 0.58 |
| `site-lost-800` at 16%, on 32 rented machines, with other changes too; one run | 8.9 | 3.4 |

On the machines 541 instances survived, for 482 before, and each gave 255 answers a second. The sale needs 565 of those, so 3 to 5% were still refused.
`site-lost-800` itself was not run with the limit.

## The rule

The limit is the highest of four: what the others could do without at 92% busy; the level that passes on 8% of the buyers; the level for which sites near enough have room;
and the level below which another site would strand more. It fades as the whole quota gets busy, since a hop then costs a buyer at once.

- A limit by the present load alone let the ramp's forecast draw 61 rights, and recalls of an eighth were too slow to get back to 40. It now goes by the load 400 ms ahead.
- Summing each site's believed load missed a fifth of it for seconds after a ramp, since no small site's rise is beyond chance. The fleet's load is now believed as a whole.
- A limit in a wave's first second left it 23 instances for 24 (`TestInstancesOfALullLeaveTheirRightsToAnotherSite`). It now waits for the rise to have lasted.

## After the death

The buyers go to the survivors by their nodes, and the spare rights lie by nodes. So they are used by local forks, with no planner and no etcd: in the simulator every surviving right had
its instance within 100 ms, before the lead, which died with the site, had been replaced. What is uneven is evened out by spill, and by gifts once there is a lead and etcd has a leader. During an
election no right moves and none is set aside. `TestQuotaThatIsAFifthAboveTheLoadOutlivesASiteWithMoreOfTheBuyers` kills etcd's leader with the site.

## Moves

The simulator now counts the ledger's transactions. At 160 nodes it had 17 to 20 a second, and up to 90 in the ramp, nearly all of one right each: a node has five, and one to spare.
That is hundreds a second at 800 nodes, and not the thousands that we had supposed. Spare rights now move only for a gap of over an eighth, and the limit stays unless it is 5% off. Those two took
376 transactions to 312. **That is still more than before the limit,** which has rights of its own to move.

## What stands in the way

With a hold of 4.2 ms the 160 nodes need 756 of their 800 rights, so no placement outlives the site. Only a shorter hold or a higher quota does. On machines the hold differed
by machine, and rights stayed on the slow ones; only a node that is 1.5 times as slow as the fleet, or sheds buyers, gives any up. At 1.1 times, the 128 nodes, simulated with
each machine's speed, lost 1.5 and 1.8% for 1.4 and 1.6%. So that was left.

`hard/shop-silent-site-16` loses 0.41 to 0.74% in five simulated seeds. Real processes could not judge it: on ten cores of a crowded machine three runs lost 43 to 63%,
and were already losing so before the fault, with the cores 82 to 91% busy. One with a third of the rate and the quotas lost 45%, while other programs took half of the cores.
