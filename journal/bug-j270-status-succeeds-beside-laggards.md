# J270: `status` succeeded beside a lagging node or a frozen voter

**How it showed.** `forktree status` named a node that still sold a replaced revision, and exited 0. Beside a voter whose etcd had frozen it said nothing at all.

**Cause.** Its exit code left the laggards out ([A4](bug-a4-success-while-replaced-revision-sells.md)), and only `node stop` and the like had voters prove themselves ([D13](bug-d13-frozen-voter.md)).

**Fix.** `status` has each voter whose node answers prove itself. It fails for one that cannot, and for any laggard. It first asks again for up to 3 s, so that a change or an election of just that moment fails nothing.
A voter whose node was removed is named too, and fails nothing, since an operator did that.

**Tests.** `TestStatusNamesAVoterThatIsFrozenOrRemoved` and `TestStatusFailsWhileANodeStaysBehind`, which has a stand-in for the fleet.

**Cost.** Each `status` has every embedded voter log one empty write, and takes 4 s longer beside a frozen one. `StatusResponse` has a new field. A script that runs `status` during a release now sees it fail.
