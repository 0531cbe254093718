# K26: no deploy succeeded after all nodes had lost power

**Found by** a model reading [one run on rented machines](../measurements/power-with-patches.md).

**How it showed.** Four overlapping deploys had not ended when the power went again, the oldest after 28 s.

**What was tried.** Four nodes ran on ext4 disks of their own, which were shut down without a flush. That was done 17 times: six in the
middle of a cached copy, six in a patch, and five at random in a deploy. No confirmed revision or stored copy was lost. Each time a sale
succeeded within 2 s, and so did the next deploy in the end.

**Likely cause.** No hang was found. A node keeps compiled code only in memory, so its first deploy after any restart compiles again. That took 5 to 32 s
on a crowded machine, where later deploys took about 1 s in all. The rented node had two cores for four deploys and its share of the sale.

**The write paths** were read too. Stored and cached copies, patches, checkpoints and spools get their names only after a sync. Syncs were
missing for the links to snapshots that are set aside, for the name of a voter's folder, and in [`forktree up`](bug-j1561-up-loses-its-token.md). All were added.

**Test.** `TestDeploysOutlastAndFollowALossOfAllPower`, which `-power-rounds` repeats.
