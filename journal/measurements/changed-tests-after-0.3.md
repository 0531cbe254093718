# Tests that changed between 675cce2a and bebaf667

Models that had not written the changes read them, and ran nothing. These are weaker in some way, and have not been put back.

| Test | What it no longer catches |
|---|---|
| `checkState`, in runtime/process | K45's saved group on a clone with no `User`. Only the image's test should excuse it. |
| `TestRotationDuringAnOutageTakesNoDataFromRunningInstances` | It pins its instance. So it misses a planner that ends that one, and a replica that starts in the outage and answers without data. |
| `TestOrdinaryDriversLogInAndARotationPublishesANewSnapshot` | A password that a crash leaves in a file which the restart removes. It should also search before the restart. |
| K2's expected failure, in runtime/reads | A doubt satisfies it, though a doubted start may be published. |
| `TestFleetKeepsSellingThoughReleasesOutpaceItsCopies` | Its link went from 100 to 120 Mbit/s. At 100 it still loses 7.7%, which no test shows. |
| T4's test, in sdk/postgres | A pool of two connections; it has three. |
| J1308's test | A reset during an open loan. |
| K73's test | A voter that gives up after 3 to 10 s. |
| The scrub's test | The fixed case of a compacted record. |
| `TestOnlyANodesLastInstanceStays…` | No row has the short notice. |
| `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops` | Its function's `timeout` went from 1 to 5 minutes in every case. |
