# M1: a rotation during an outage replaced clones that had their data

**Found by.** A model testing releases and renewals from outside.

**Seen.** `secret set` while a warm-up host refused connections published a revision with an empty blocklist, and `status` succeeded.

**Cause.** Only a renewal counted as a start that nobody attends. A rotation got a warning, which nobody received.

**Fix.** The publisher judges every automatic start by [the record of a start](../decisions/evidence-for-unwatched-starts.md), also the
trial of a replica.

**Test.** `TestRotationDuringAnOutageTakesNoDataFromRunningInstances`.

**Cost, and what is left.** A rotation waits for the outage to end. A trial replica with a call open is given up to 2 s more.
