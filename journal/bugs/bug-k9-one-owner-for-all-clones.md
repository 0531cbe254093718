# K9: two clones hold one lock at once, if start-up made its owner's id

**Found by** a model reproducing what the project already admitted.

**How it shows.** The owner is a UUID from start-up. Both of two clones were granted the lock, and one of two replicas.

Open, for [K8](bug-k8-bytes-that-start-up-drew-ahead.md)'s reason. A UUID from start-up may name the instance, and must then differ. Or it may
name a row or a version of a cache that start-up made, and must then stay. Both are the same text in memory and in calls, so no check
outside the program can be right for both. Earlier releases guessed from names, and [were wrong both ways](../decisions/clone-contract-servers.md).

**Test.** `TestWhatStartUpMadeDiffersInEachClone` is the expected failure.
