# Tight quotas in the seeded test of claims

**Problem.** `TestClaimsAreMetIfThereIsRoomAndNamedIfNot` gives every function a quota of 48, so it never ran short of rights.

**Choice.** `TestClaimsAreMetIfThereAreRightsAndNamedIfNot` draws the same kinds of claim and fault, and both faults together. Each quota
is just enough, one more, or double. The oracle takes the living nodes' rights from the ledger, and a function's need from the
manual's advice on quotas. It looks every 250 ms, from 30 s after the last change until 5 s later, and compares each node's
instances with its rights every 10 ms. It fails if 50 seeds leave out a kind of case. The old test and its seeds are unchanged.

**Known bugs are told by their marks, and not by seed.** About one seed in fifty meets one, and any change to a planner deals the
seeds anew. The same symptom without the mark fails the test: a shortage of 27 s without a break that is not named, a loss of 5% or
with a right to spare, or a minimum that is short in ample room or unnamed.

**Planted bugs**, each on the first 8 seeds:

| Bug | Seeds that fail |
|---|---|
| The lead leaves the last living right out of a floor | 3 |
| `status` counts a hold only up to the living rights | 3 |
| A node uses one right more than it has | 8 |

**Finds.** J2320 and J2321 are fixed. J2322, J2323 and J2324 are open.

**A wrong guess.** The oracle first counted a hop between sites in the least time that a call takes, and so took seed 101 for a
steady overload, which it is not.
