# J2500: a wrong `checked_connections` line passes the deploy, and new clones answer 500

Found by a model testing Django from outside. Two gunicorn workers keep their connections to PostgreSQL and do not check them. The manifest
lists the host under `checked_connections` all the same. Most deploys passed, and buyers got 500 from each new clone.

**Cause.** The trial clone got one sample, which mostly went to the worker that had no dead connection.

**Fix.** A trial clone that holds dead connections gets the sample in every worker, once for each of its threads and eight times at most.

**Test.** `TestSnapshotHoldsNoConnectionThatIsNotListed`, "a listed one that only one of four workers has".

**Cost.** Such a deploy makes up to eight more real samples for each worker. A connection that the sample never uses is still not tried.
