# J939: some harmless clients of Kafka and NATS are refused (closed)

**Showed.** A tester's Go server only consumed with franz-go, and was refused as `kafka-producer`. It also used html/template, which makes the linker keep every exported method.

**Open.** A program with no `allow_hosts` is no longer refused for Kafka or MongoDB. For the others nothing was built: a search for calls in the program's code would miss one through an interface, and confirmed records would then be lost.
A producer of librdkafka's that is not idempotent is refused too if the library is linked into the program ([J937](bug-j937-senders-that-passed-the-deploy.md)). Only a number in its memory tells the two apart.

A second tester's servers were refused though they never await a reply from NATS. nats 1, and a bundled nats 2.15, draw their nuid as they load, and it would repeat if a clone made a request.
A status page had an inbox's subject only as data. Nothing was built for that: a client's other traces can be overwritten, and a missed one passes on another buyer's reply.

**Tests.** `TestGoProgramThatOnlyConsumesIsNotRefused` and `TestSubjectOfAnInboxInMereDataIsNotRefused` are the expected failures.

**Closed by replicas and the contract.** Replicas are not examined. Under `clone:` these servers are still refused, in words that name the library, and the line for `shared_generators` lifts that. The expected failure became a row of the tests in [the table](../decisions/clone-contract-generators.md).
