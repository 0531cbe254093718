# K7: clones share the id of a Kafka, MongoDB or NATS client that the deploy does not know

**Found by** a model listing what the project already admitted. [J935](bug-j935-sender-id-of-an-unknown-client.md) has the earlier work.

**How it shows.** A host confirms one clone's write, and drops it as a retry of another's.

Open. Such an id is a number or 16 bytes like any others, and under TLS the node never sees it. Only code that knows the client can renew it.
In plain connections the node could see a warm-up ask for a producer's id. But a program that closes that producer before the checkpoint
sends the same bytes and is right, so a refusal would stop programs that work. aiokafka was not at hand to run, so no agent was written for it.

**What was tried.** Renewing ids with no knowledge of the client, in the best case for that: a trial was told exactly which bytes start-up had drawn, and
overwrote every copy of them in the 50 MB of each of two Python clones. Start-up had drawn 16 bytes three times: for a session, for a key, and to name a row.

| What start-up made | In the clones |
|---|---|
| a session's id, kept as drawn | differs, as it should |
| the same id as a `UUID`, and as text | still alike, since neither holds those bytes |
| a seal made with the key | no longer matches |
| a row, whose name is also in a file | is no longer found |
| the number 1000, as a broker would give a producer | cannot be picked out: 31 and 33 words of memory have that value |

So it missed the usual forms of an id, and gave wrong answers in programs that were right. It was not kept.

**Why no general fix is possible.** Take two programs that make the same id at start-up, and differ only in a handler that the deploy never reaches. One sends
the id as a sender's, under TLS, and is right only if clones differ in it. The other looks up a row by it, and is right only if they agree. Up to the checkpoint
they make the same calls and hold the same data. Telling them apart means deciding what code that has not run will do. So a rule either changes the id and
breaks the second, or leaves it and breaks the first, or refuses both. And every runtime draws such bytes for its hash tables, so that refuses all.
What is right for both is to run start-up in each instance. That is what replicas do, and they are the default.

**Test.** `TestWhatStartUpMadeDiffersInEachClone` is the expected failure.
