# Replicas that start while a host is down

**The problem.** A server loads a price as it starts, and carries on if that fails. [Replicas that started during an outage](../bugs/bug-j1880-replica-starts-without-its-data.md)
gave 60 of 60 answers with no price, also after the host was back. But the node sees the same of a server that only greets a
collector, and that one must keep scaling.

| Option | Result |
|---|---|
| Fail every start that lacks a host | Built earlier. A healthy server could not grow while its collector was down. |
| Tell a load from a greeting by method or size | Not built. `GET /hello` gives `ok` and `GET /price` gives `5000`. |
| Send such replicas only what others cannot take | Not built. Every node must know which nodes have sound ones, and a healthy server's sale would be routed as if most were full. |
| Probe the host's port | Not built. It shows nothing of a host that answers 503, and takes connections that have no permit. |
| Compare the sample's answer with the deploy's | Kept, where nothing else can explain a difference. |
| Serve, and start again until a start has all its hosts | Kept, for all other cases. |

**Refused on proof.** The deploy keeps the status and length of the sample's answer. A replica that no host has answered runs the sample twice. If both
answers agree and are not the deploy's, the start fails. An answer that names its process would fail too, so a node that has seen two such
replicas differ stops comparing. That costs such a server one start on each node.

**Otherwise provisional.** The replica serves, but its node gives requests to sound ones first, and keeps those at a scale-in. That node has one provisional replica replaced after a quarter of the outage's length so
far, between 2 and 30 s, by the steps of a release. A start that has all its hosts has all of them replaced. With no right to spare a try
takes a replica out of service, so it comes four times as seldom, and after at least twenty start times. A load that ends up to 15 s after
the server is ready is judged too.

**Measured** on three local nodes, one run each. A Node.js server starts in 0.8 s and gets 40 requests a second. Its host answers 503 for 18 s,
and it is scaled from one replica to four meanwhile. No request was refused in any run.

| The server | Quota | Wrong of 720 during the outage | Wrong of 600 after it | The last wrong one | Starts |
|---|---|---|---|---|---|
| shows its price at the sample, before this change | 16 | 501 | 500 | the run's end | 4 |
| the same, now (two runs) | 16 | 0 | 0 | | 32 |
| has a sample with no price | 16 | 201 | 25 | 1.8 s after | 16 |
| the same | 4 | 201 | 107 | 8.0 s after | 6 |
| only greets the host | 16 | 0 | 0 | | 22 |
| the same | 4 | 0 | 0 | | 7 |

**Wrong guess.** Go functions were thought to need nothing more. But their trial replicas had never been recorded, and only calls to
`warmup_hosts` were noted, which a function without `clone:` does not have.

At first a host's latest call was judged for as long as a late load was awaited. In an overloaded sale that may be a buyer's, refused with 429, and
sound replicas would have been replaced. Found by reading.

The comparison was first of the whole body. A tester's healthy server, whose page shows the time, then could not grow while its collector was down, and after
a restart of its nodes had no instance until the minute changed. Now only the status and the length are compared with the deploy's. Missing data that leaves the length as it was
makes a replica provisional, and a date whose length changes still refuses one. Refusing only while a sound replica serves was not built: it gives wrong answers just when all are lost.

**A sample that reports the outage itself** was at first refused too, so such a server could not scale while an optional host was down. Now a replica that is about to be refused
is compared with a running instance, anywhere in the fleet, and serves if that answers in the same shape. With none running, it serves if its sample called the failed host both times,
since that answer does not rest on the start. Serving whenever no instance runs would be plainer, but sells with no price after a restart.

**Costs.** A healthy server's newest replica on each node is restarted now and then while its collector is down. A server that has no instance, and whose sample
reports with status 200 what its start or a timer found of the host, can start none meanwhile; the error says why. At a full quota a Go function's drain now
[waits for its hosts](../bugs/bug-j1724-drain-waits-for-an-optional-host.md), as a server's does.

**What is left.** While the host is down, a replica whose sample does not show the loss gives wrong answers.

**Tests.** `TestReplicasStartWithoutAHostThatTheyOnlyGreetButNotWithoutTheirData`, `TestReplicasThatStartedWithoutTheirDataAreReplacedOnceItIsBack`,
`TestReplicasStartWithoutAHostIfRunningOnesReportItsOutageToo`, `TestWithNoInstanceLeftOnlyReplicasWhoseSampleCallsTheHostStartWithoutIt`,
`TestReplicasWhoseSampleNamesThemStartWithoutAHost`, `TestReplicasServeThroughAnOutageAndAreReplacedAfterIt`, `TestLoadThatEndsAfterItsServerIsReadyIsJudgedToo`.
