# J931: clones shared a Kafka producer's id, and confirmed records were lost

**Showed.** A tester cloned a server with an idempotent kafkajs producer three times. 20 of 48 confirmed orders were not in the topic, and the deploy gave no warning. Three plain replicas lost none.

**Cause.** The producer's id and its sequence numbers were in the snapshot. The broker takes a pair that it has seen for a retry.

**Fix.** In a clone, Node's agent gives kafkajs a new manager of that state, which asks for an id before its first send. Other clients keep it where no agent reaches, so a deploy refuses them (`senders.go`):
a bundled kafkajs by the request that it sent, sarama by its meter for that request, Java's client and librdkafka by a thread and a text in memory, and franz-go by its function that produces.
A Go function has no sockets, and so no such producer.

**Run.** The broker was franz-go's `kfake`, which has Kafka's rule. With kafkajs 2.2.4, 36 of 36 orders were stored, with and without TLS and with a sample that produces. A transactional one fenced the other clones, and lost nothing.
A minified bundle, sarama, franz-go and Python's confluent-kafka were refused. With a new producer in the hook, sarama and confluent-kafka lost nothing. Java's client was not run; its trace is from its source.

**Tests.** `TestEachCloneHasItsOwnSessionAndProducerID`, `TestSessionOrProducerIDThatCannotBeRenewedIsRefused` and `TestGoProgramIsRefusedIfItCanProduceOrHaveASession`, with stand-ins for the clients.

**Cost.** One more request before a clone's first record, and one more reading of the snapshot in a deploy. A franz-go producer that has no id yet, or has idempotence off, needs an excuse though it is harmless,
and so does a client of librdkafka's in a server that only names the setting. Sparing programs that link `DisableIdempotentWrite` was tried: the tester's own calls it only for one setting, and passed.

**Attacked.** With `kfake` as the broker, a tester lost nothing with kafkajs in a worker thread or through an outage of the broker. A compiled program with librdkafka, and a bundle beside another copy, passed and lost orders ([J937](bug-j937-senders-that-passed-the-deploy.md)). A consumer was refused ([J939](bug-j939-harmless-kafka-clients-are-refused.md)).
