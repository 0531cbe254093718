# F15: generators that were seeded at start-up repeated in all clones

**Showed.** With `random.seed(time.time())`, `new Random(nanoTime())` and the like, some 140 of 200 codes repeated.

**Cause.** Any seed that the program gave was taken for a constant.

**Fix.** In the parent, the agents of Python, Java and Ruby note a hash of each seed that is not a small number. If there is any, the server is started a second time.
A generator whose seed that start does not have is renewed in each clone, as an unseeded one is. The others keep their sequences. Nothing is refused, since libraries seed from the time for harmless ends.

**Test.** `TestGeneratorWhoseSeedDiffersBetweenReplicasIsRenewed`.

**Cost.** A second start for such a server. A snapshot's state has the new field `Seeds`; an older node ignores it, and renews none of them. A seed that is fetched, and changes between the two starts, counts as a replica's own.

**Second reading.** Ran FastAPI with `random.Random(time.time())`, which deployed. Its draws were not compared apart from the tests'; the rest was only read.
