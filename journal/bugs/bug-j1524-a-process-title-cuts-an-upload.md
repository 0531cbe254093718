# J1524: a Node.js server that sets `process.title` loses most of an upload that it has answered with 202

Found by a model testing the gateway from outside. It is a variant of R9. A Node.js server in HTTP/1.1 answers 202 and reads
on. With `process.title` set, it could read only 70 KB of 3 MB, while the client had sent all and got its 202. With no title, the
same happens to 900 KB that have `HTTP/` in them, as a log does. With neither, all arrives.

**Promise.** Uploads pass through whole. A server may answer first and read on.

**Cause.** Node.js does not read on after its answer if the request says `Connection: close`. `skipsBodies` leaves that out only if
the command line begins with `node`, which a title overwrites. `client.exchange` does not ask it at all for a whole body.

**Fix.** The file that a process runs counts as well as its command line, and whole bodies are treated as uploads are. The same loss
met an upload that was an instance's first request, since the server had not yet returned an id there. An instance now knows that
from its deploy.

**Test.** `TestNodeServerReadsOnAfterItsAnswer`.

**Cost.** None. A Node.js server that runs without the agents is still told `Connection: close`, since it may be a plain TCP proxy.
