# K7: clones share the id of a Kafka, MongoDB or NATS client that the deploy does not know

**Found by** a model listing what the project already admitted. [J935](bug-j935-sender-id-of-an-unknown-client.md) has the earlier work.

**How it shows.** A host confirms one clone's write, and drops it as a retry of another's.

Open. Such an id is a number or 16 bytes like any others, and under TLS the node never sees it. Only code that knows the client can renew it.
In plain connections the node could see a warm-up ask for a producer's id. But a program that closes that producer before the checkpoint
sends the same bytes and is right, so a refusal would stop programs that work. aiokafka was not at hand to run, so no agent was written for it.

**Test.** `TestWhatStartUpMadeDiffersInEachClone` is the expected failure.
