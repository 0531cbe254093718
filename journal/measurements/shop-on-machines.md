# The shop on separate machines

**The question.** Does `shop-32` hold when nodes share no cores or disks? One machine of 32 cores cannot say: even `shop-16`
[does not fit there](shop-on-one-machine.md). The target is stated for 32 machines of eight cores. Before that, four small machines must show that
Java and Node.js are checkpointed on one rented machine and restored on another.

Two more questions need machines. Does the tree keep its speed on real, uneven links (`burst-32` and the evicted `onsale-32`, in turn with c10dbb62)?
Do deltas and cached copies survive a loss of power (`power-16`)?
