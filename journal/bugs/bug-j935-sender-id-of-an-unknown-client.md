# J935: clones share the producer id or session of an unknown client (closed)

**Showed.** It is what the fixes of [J931](bug-j931-shared-kafka-producer-id.md) and [J932](bug-j932-shared-mongodb-session.md) leave. They renew or refuse by what each known client keeps in memory. The author of that work found it.

**Open.** Any other client, such as an idempotent kafka-python or aiokafka, keeps a number or 16 bytes that look like any other. Under TLS the node cannot see it ask for them or send them.
Nothing was built for those clients, since none was at hand to run. Reading plain connections for these requests was not tried. A driver that leaves a session's id in a buffer is refused by chance.
The drivers that are renewed leave the same bytes in memory as MongoDB's for C, so that one passes in a server that also has one of them. A bundled kafkajs passes beside another copy if `Error` is frozen.
So does a producer of librdkafka's whose setting only a shared library names.

**Test.** `TestSenderIDOfAnUnknownClientDiffersInEachClone` is the expected failure.

**Closed by replicas and the contract.** A replica has its own id. Under `clone:` a warm-up that asks a broker for one is refused unless `warmup_hosts` lists that broker. Beyond that, the client is made in the `after_clone` hook. The expected failure became a row of the tests in [the table](../decisions/clone-contract-generators.md).
