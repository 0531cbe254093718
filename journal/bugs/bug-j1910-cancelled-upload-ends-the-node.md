# J1910: a client that gives up an upload ends the whole node

Found by a model testing the fixes from outside. It came with 6ea56135, the fix of K47.

**Steps.** Deploy Python's `http.server` with a handler that says `Connection: keep-alive`, and that works for a second before it reads
a body. Upload 2 MB with `curl --http2-prior-knowledge -m 0.5`. The node that has the instance ends with a nil pointer dereference in
`Watchdog.Cut`. If the client waits, or at 191e63c5, it runs on.

**Promise.** A client that leaves cancels its request, and every other accepted request gets a response or an explicit error.

**Cause.** When `offerBody` withholds a body, `transfer.write` is skipped, so `x.dog` stays nil. `transfer.await` then calls `x.dog.Cut`
for the hang-up, in the goroutine of `context.AfterFunc`, where nothing recovers.

Plain gunicorn shows it too. If it stalls for half of `timeout` during the trial, it counts as failed, and the client's hang-up then
ends the node.

**Fix.** Only an upload that has begun is cut. One that is withheld has been shown its end already.

**Test.** `TestClientMayLeaveWhileItsBodyIsScreened`, since [no body is withheld any more](bug-k47-a-request-hidden-in-a-body.md).
