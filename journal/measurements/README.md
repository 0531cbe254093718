# Measurements

These figures are of the commits that each page names. [docs/performance.md](../../docs/performance.md) has the present ones.

- [verdicts-0.4](verdicts-0.4.md): every target of 0.4, met or missed, and the last runs on one quiet machine
- [release-0.4](release-0.4.md): the archive, the package, the demo and what earlier releases stored, each tried
- [promise-checks-0.4](promise-checks-0.4.md): the promises under faults, after the work on fencing, rights, routing and calls, again with the waiting room, affinity and backups, and after the last fixes
- [promises-0.4](promises-0.4.md): what is new, changed and weaker in the list of promises
- [simulator-0.4](simulator-0.4.md): simulated losses beside 21 real ones, with one file of costs
- [release-on-machines-0.4](release-on-machines-0.4.md): the released build on 292 nodes, in turn with earlier ones
- [full-size-copies-0.4](full-size-copies-0.4.md): the burst, a reprice and the lost site on 200 starved machines
- [copies-on-machines-0.4](copies-on-machines-0.4.md): bursts, heat, lazy forks, releases and the shop on 32 machines, and verdicts on one
- [shop-misses-0.4](shop-misses-0.4.md): the targets for chains that are still missed, the designs tried, and what stands in the way
- [hard-cases-0.4](hard-cases-0.4.md): starved nodes, a silent site and browsers, on an idle machine
- [full-size-0.4](full-size-0.4.md): where the time goes on 200 machines, with weights and scarce rights: the sale, a lost site and the shop
- [shop-32-on-machines-0.4](shop-32-on-machines-0.4.md): the shop and a lost site on 32 machines
- [changed-tests-0.4](changed-tests-0.4.md): a model's second reading of the tests that changed for 0.4
- [checks-0.4](checks-0.4.md): the promises and a tester's finds, after the speed work
- [rare-failures-0.4](rare-failures-0.4.md): five tests that failed now and then, and why
- [onsale-servers-0.4](onsale-servers-0.4.md): the on-sale in three languages and a step, in turn with c03f4e22, and where the time goes
- [sale-32-on-machines](sale-32-on-machines.md): the sale, a lost site and fencing on eight machines, after the first speed work
- [full-size-c03f4e22](full-size-c03f4e22.md): where the time goes on 800 nodes, beside the limit: the sale, a lost site, a burst and real browsers
- [caveats-after-0.3](caveats-after-0.3.md): which of 0.3's caveats were removed, and why the others stay
- [cost-of-fixes-after-0.3](cost-of-fixes-after-0.3.md): the on-sale in three languages and a burst, in turn with 0.3
- [changed-tests-after-0.3](changed-tests-after-0.3.md): what the tests that changed with the fixes no longer catch
- [promise-checks-after-0.3](promise-checks-after-0.3.md): the promises under cuts, drains and tokens' ends
- [hunt-programs-after-0.3](hunt-programs-after-0.3.md): what held of poolers, hooks, layers and streams
- [hunt-operations-after-0.3](hunt-operations-after-0.3.md): what held of power cuts, upgrades and full disks
- [shop-on-machines](shop-on-machines.md): the shop on 32 machines, where it misses its target
- [power-with-patches](power-with-patches.md): a loss of power, with patches and cached copies on the disks
- [shop-on-one-machine](shop-on-one-machine.md): twelve functions on 16 nodes that share 32 cores
- [release-0.3](release-0.3.md): the release beside c10dbb62, real replicas and the baseline
- [servers-on-sale](servers-on-sale.md): Node.js and Java in the on-sale, with and without payments
- [reprice](reprice.md): new prices before the ramp and at the peak
- [burst-on-machines-0.3](burst-on-machines-0.3.md): the burst on 32 machines, in turn with 0.2
- [c10dbb62](c10dbb62.md): the on-sale and the burst at 0.2.0
- [cost-of-fixes](cost-of-fixes.md): 0.2 before and after its bugs were fixed
- [performance-0.1-and-0.2](performance-0.1-and-0.2.md): every policy and target of 0.1, the simulator, and 32 machines with standby
- [performance-fleet](performance-fleet.md): 0.1 on up to 320 machines
- [performance-first-fleets](performance-first-fleets.md): the fleets before those
- [reports/fleet](reports/fleet/): the reports of the runs on many machines, and the simulator's costs for them

## Checks and other runs

- [operating-tried](operating-tried.md): rehearsals, `set`, metrics and tokens, tried from the documents
- [installing-0.3](installing-0.3.md): the package, the demo and the tests on a fresh system, and upgrades
- [shop-and-streams-tried](shop-and-streams-tried.md): calls, priority, streams and an upgrade, tried from the documents
- [real-machines](real-machines.md): what broke at each size of fleet
- [two-cores](two-cores.md): the README on a small machine
- [hunt-servers-java-ruby](hunt-servers-java-ruby.md): servers in Java, Ruby, PHP, Perl and Go, as replicas and as clones
- [changes-in-0.2](changes-in-0.2.md): the full changelog of that release
- [promise-checks](promise-checks.md): every run of an outside checker
- [on-sale-0.3](on-sale-0.3.md): the on-sale with the old generation, and with real replicas
- [changed-tests-0.3](changed-tests-0.3.md): a second reading of the tests that changed for 0.3
- [checks-of-the-0.3-fixes](checks-of-the-0.3-fixes.md): attempts to break each fix on running nodes
- [a-team-tries-the-speed-work](a-team-tries-the-speed-work.md): Express, Tomcat and Go programs on kept connections, concurrency and patches
- [hunt-go](hunt-go.md): Go checkouts with popular libraries, run both ways
- [hunt-node-and-python-servers](hunt-node-and-python-servers.md): ordinary servers with TLS to their databases, run both ways
- [hunt-faults](hunt-faults.md): lost power, disks that hang, logs that nobody reads, and commands that race
- [hunt-code](hunt-code.md): the platform's changed code read afresh, and operators' ordinary actions
- [workarounds](workarounds.md): the advice of 0.2's known issues, tried. **Superseded**, since most of those are closed
- [faults](faults.md): the fault tests, and the bugs that they found
- [baseline](baseline.md): the untuned version that later ones are measured against

## forktree beside its peers

Only Knative's decider was run. The other rows are from those systems' documents and papers.

| | Reacts in | A new instance |
|---|---|---|
| forktree, with `clone:` | tens of milliseconds, on the slope of demand | is cloned from a running fleet's memory |
| Knative | 2 s ticks over a 6 s window | starts cold |
| Lambda SnapStart | per request, at up to 1,000 instances in 10 s | is restored from a snapshot in storage |
| MITOSIS | (a fork mechanism, not an autoscaler) | is forked over RDMA, and dies with its parent |
