# The simulator sent a dead site's buyers to a few nodes

**Seen.** An eighth of `shop-800` lost 8.1% after its busiest site died. Every function was late, the calm ones too, while
the fleet's cores were 30% busy. A note of the longest wait for cores named the first node of the second site.

**Cause.** The modelled load balancer had one turn for the site's ring and the fleet's. Each buyer of a dead site of 20 nodes moved
it on by 41, and a turn that fell in the dead site ran on to the first live node. With 100 nodes that is a cycle of two.
The real load generator has a turn for each ring.

**Fix.** So has the simulator. The same run then lost 0.75%. Test: `TestDeadSitesBuyersSpreadEvenlyOverTheFleet`.

Earlier simulated figures in which a whole site dies may have suffered from this, depending on the fleet's size. They were not taken again.
