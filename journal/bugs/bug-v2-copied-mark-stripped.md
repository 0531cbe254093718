# V2: a copied rehearsal mark was stripped

**Found by.** A model testing the operator's tools from outside.

**How it showed.** A worker took orders from a queue and copied their mark onto its calls. 29 of 29 charges had none.

**Cause.** The mark was believed only from an instance that had itself had a rehearsed request.

**Fix.** A function's own `Forktree-Rehearsal: 1` is always passed on. No buyer can put one on a request.

**Test.** `TestACallShowsWhetherItsWorkIsReal` and `TestAnInstanceWithNoRequestsPassesAMarkOn`.

**Cost.** None.
