# J270: `status` succeeded beside a lagging node or a frozen voter

**How it showed.** `forktree status` named a node that still sold a replaced revision, and exited 0. Beside a voter whose etcd had frozen it said nothing at all.

**Cause.** Its exit code left the laggards out ([A4](bug-a4-success-while-replaced-revision-sells.md)), and only `node stop` and the like had voters prove themselves ([D13](bug-d13-frozen-voter.md)).

**Fix.** `status` has each voter whose node answers prove itself. It fails for one that cannot, and for any laggard. It first asks again for up to 3 s, so that a change or an election of just that moment fails nothing.
A voter whose node was removed is named too, and fails nothing, since an operator did that.

**Tests.** `TestStatusNamesAVoterThatIsFrozenOrRemoved` and `TestStatusFailsWhileANodeStaysBehind`, which has a stand-in for the fleet.

**Cost.** Each `status` has every embedded voter log one empty write, and takes 4 s longer beside a frozen one. `StatusResponse` has a new field. A script that runs `status` during a release now sees it fail.

**Second reading.** Run on six nodes and overloaded cores, `status` succeeded every time in some 45 calls during refreshes, a deploy, a canary, a rollback, a drain and a deletion, and also beside a node of 1cf09d3.
Its empty write passes a full database and moves no revision (run), and is not sent to an external etcd (read). `list`, `describe` and `doctor` use the same call, so by reading they too take 4 s longer beside a frozen voter.
