# J932: clones shared a MongoDB session, and confirmed writes were lost

**Showed.** A tester cloned a server with MongoDB's driver for Node.js, whose sample read one document. 13 of 38 confirmed orders were not stored, and 22 more failed. Three plain replicas stored all.

**Cause.** The driver's pool kept the parent's session. Every clone sent its id, and counted the same transaction numbers, which a replica set takes for retries.

**Fix.** The agents for Node.js, Python, Java and Ruby give a session of the parent's a new id when a clone first reads that. Its numbers go on, which MongoDB allows. A deploy refuses a server whose memory has a session's id
and no agent's note, as with the driver for C, a Node.js bundle that has sent one, and any program with Go's driver (`senders.go`). A Go function has no sockets, and so no session.

**Run.** The host was a stand-in with the rule for retryable writes, not MongoDB. Three clones had three sessions and stored 36 of 36 orders with Node's driver from 3 to 7, PyMongo 3.11, Java's 3.6 and Ruby's 2.5.
Go's version 2, PHP's and a minified bundle were refused. Later drivers for Python, Java and Ruby were not run.

**What failed.** The first advice was to make the client in the hook. Go's driver still had one session in three clones, and lost 3 of 18 confirmed orders: it draws ids from one generator that it seeds as the process starts.

**Tests.** `TestEachCloneHasItsOwnSessionAndProducerID`, `TestSessionOrProducerIDThatCannotBeRenewedIsRefused` and `TestWhichMemoryShowsASharedSender`, with stand-ins for the drivers.

**Cost.** A refused server that only reads, or has retryable writes off, needs an excuse though it is harmless. A cursor or a transaction that the parent left open cannot go on in a clone.

**Attacked.** With a stand-in for MongoDB, the fix held for a tester with mongoose, also under tsx, with transactions on a session from before the checkpoint, and with a change stream. A bundle beside another copy passed and lost orders ([J937](bug-j937-senders-that-passed-the-deploy.md)), and Ruby's ObjectIds repeated ([J938](bug-j938-rubys-objectid-repeats.md)).
