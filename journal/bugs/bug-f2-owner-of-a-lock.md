# F2: clones shared the owner of a lock

**Showed.** A re-entrant Redis lock named its owner by a UUID from start-up. Clones sold 40 of 40 seats twice, and the deploy said nothing.

**Cause.** Only values that change between requests were compared.

**Fix, by refusal.** If two trial clones send the same random-looking value with their samples, and the function did not come with it, the server is started a second time.
If that sends another value in its place, the deploy is refused (`preflight.CheckOwners`). A script's digest is the same in both, and a login's token is left out.
Redisson and Spring Integration's lock registries are refused by their classes' names in memory; those names are from memory of the libraries, which were not run.
Renewing the id was not possible: it is an ordinary string by then.

**Test.** `TestClonesDoNotShareTheOwnerOfALock`, also for a server that has followed the advice.

**Cost.** A second start, only where there is such a value.

**Still open, as J70.** An id that the sample does not send, or sends under TLS, or a host name and process id, which a second start has too.

**Second reading.** Express, Fastify, Flask, Django, FastAPI, Sinatra, PHP, Java and Go servers with session ids, request ids and CSRF tokens were deployed, and none was refused for an owner. The rest was only read. J70 stands.
