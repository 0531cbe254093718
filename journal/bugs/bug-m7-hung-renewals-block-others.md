# M7: two renewals that hung kept a node's other functions from being renewed

**Found by.** A model testing releases and renewals from outside.

**Seen.** A function with a `max_age` of 40 s answered with data that was 77 s old.

**Cause.** A node had two places for automatic starts, and a hung one kept its place for all of `warmup_timeout`.

**Fix.** A start gives its place up after twice the time that the last one took. Automatic starts take none of the four places of
operators' deploys. Memory still bounds them all.

**Test.** `TestRenewalsThatHangHoldUpNeitherOthersNorADeploy`.

**Cost, and what is left.** On a node whose cores are short, more than two renewals can run at once.
