# J1912: a client gets the server's 303 for a body that the node withheld

Found by a model testing the fixes from outside. It came with 6ea56135, the fix of K47.

**Steps.** Deploy Python's `http.server` with a handler that says `Connection: keep-alive`, answers a `POST` with 303 to `/thanks`, and
then reads and stores the body. Post 57 bytes of JSON that mention `HTTP/1.1`, ten times. All get the 303, and the server stores
0 or 1 bytes of each. Without that header, or at 191e63c5, it stores all 57.

**Promise.** Uploads pass through whole, and a server may answer first and read on. For a server that fails the trial, "an earlier
success becomes a 502" (docs/servers.md).

**Cause.** `client.send` takes only a status below 300 for a success. A 302 or 303 is how a form's success is usually told.

**Fix.** Only a status of 400 or more is passed on without the body.

**Test.** `TestServerThatIgnoresCloseRunsNoHiddenRequest`.

**Cost.** Such a server's redirect to a login page becomes a 502 too.
