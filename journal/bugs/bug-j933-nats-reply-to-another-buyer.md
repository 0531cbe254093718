# J933: a clone passed on another buyer's reply from NATS

**Showed.** With nats.js, 22 of a tester's 120 buyers got another's answer, with 200.

**Cause.** All clones had the parent's inbox and its nuid, which numbers the requests. Each got all replies, and took the first with its number.

**Fix.** The agent changes two files of nats 2 and of @nats-io as they load: a clone draws its nuid anew, and its first request leaves the parent's inbox for another.
A bundled nuid that has drawn is refused. So is any other snapshot that holds the subject of such an inbox, which was run with the client for C. A Go program with nats.go was refused already, and is now told what to do.

**Test.** `TestStateThatALibraryMadeOfRandomBytesIsRenewed`, `TestLibraryThatIsNotRenewedDoesNotPassSilently`.

**Cost.** A look in a set for each id. A client that the parent has closed can leave its subject in memory, and be refused. The clients for Python, Java and Ruby were not run. [J956](bug-j956-ids-drawn-ahead-in-a-bundle.md) is what is left.

**Attacked.** For a tester, the inboxes of nats 2.1 and 2.29 and the ids of @nats-io/nuid differed in each clone. The agent's note that it renews one client also excuses another language's in the same server ([J956](bug-j956-ids-drawn-ahead-in-a-bundle.md)).
