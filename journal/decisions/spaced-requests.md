# Spacing requests, so that pools stay small

**Problem.** Pools of up to 10 share a `connection_limits` of 20. A request uses a connection for 15 ms and then waits 200 ms for something else, and traffic rises from 10 to 210 a second.
[Sparing the instances that have no connection](failing-instances.md) had left 8 to 12% lost. With a sudden rise it could be over half.

**How we knew.** Each answer told the size of its instance's pool. A new instance is handed eight queued requests at once, and each opens a connection. So four instances had all 20 permits,
and could answer 150 a second at most. They stayed full, and their pools never shrank, though a connection closes after 10 idle seconds.

**The limit.** The load keeps 3.2 connections busy, and needs six instances. If a full one's requests came evenly, 27 ms apart, one connection each would do. With pools of 1, nothing is lost after the rise.

**Decision** (`plan/instances/spacing.go`). Once the fleet's lanes number over half of a function's lowest limit:

1. An instance's requests begin apart, by three quarters of the last request's time divided by its lanes. A full instance answers less often than that, so it loses no answers. All its lanes fill within a quarter of the deadline, and 250 ms.
2. Instances take requests in turn. The least busy one would get several in a row.
3. While an instance's first connection waits for its permit, further requests wait too, for as long again at most.

A request that finds its instance empty never waits. Functions without `connection_limits`, or with one lane, are untouched.

## Figures

Node.js replicas with a pool that behaves as node-postgres's does, a quota of 16 and eight lanes. Two nodes, the buyers and a mock database share two cores. A row's runs were at the same time, on
different pairs of cores of a busy machine. Each cell is the requests lost from 6 s after the rise, of about 3,350, and then in all, of 4,400 to 4,700.

| The rise; seed | 7b34c59b | Rule 1 | Rules 1 and 2 | **All three** | Pools of 1 |
|---|---|---|---|---|---|
| At once; 1 | 698; 1,315 | 5; 178 | 21; 118 | 6; 134 | 0; 20 |
| At once; 2 | 46; 176 | 128; 458 | 1; 147 | 9; 177 | |
| At once; 3 | 1,834; 2,684 | 426; 1,089 | 381; 781 | **643; 1,451** | |
| Over 3 s; 4 | 22; 254 | | | 7; 37 | 0; 0 |
| Over 3 s; 5 | 32; 173 | | | 4; 86 | |
| Over 3 s; 6 | 10; 28 | | | 2; 13 | |
| At once, all four times slower, of 823 and 1,163 | 86; 190 | 37; 116 | 10; 88 | 0; 14 | |

The runs with pools of 1 came later. The last row ran in turn, on cores that other work had filled, and with no bound of 250 ms. At full speed on such cores, 7b34c59b lost 1,851, and the three columns after it 144 and 639; 760 and 1,028; and 162.
No run had more than 20 connections.

**The cost** was not seen. With pools of 1, where spacing gains nothing, the typical request took 222 ms for 221, and the slowest 1% took 244 with both; one run each. A burst at one instance does wait, for up to 250 ms.

**The third rule shows no gain at full speed here,** where etcd is on the same machine. It stays for the last row, and since a permit takes a round trip between sites in a real fleet.

## What is left

**One run in six still lost 19%, and every run at full speed lost some.** The rules keep pools from growing, and cannot shrink one. When the cores stall, as while a dozen replicas start on two, requests that were sent apart
reach the database together. In the run of seed 2, six instances had all the permits after 2 s, and gave some back only 10 s later. A request that opens one connection too many still fails.

| Not built | Why not |
|---|---|
| No more than a share for each instance | The request that opened the refused connection fails all the same |
| Replace an instance that holds twice its share while others have none | A pool of fixed size would be replaced for ever |
| Give a request only to an instance with an idle connection | The relay sees who spoke last, but not a transaction that is open between statements |
| Space requests only once a permit has been refused | They are all taken within the first half second |
