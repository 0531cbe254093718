# J1911: every upload gets 504 and ends its instance, though its handler keeps to `timeout`

Found by a model testing the fixes from outside. It came with 6ea56135, the fix of K47.

**Steps.** Deploy gunicorn with `timeout: 2s`, a `ready` page that takes 0.4 s, and an import that takes 1.7 s. Upload 1.2 MB three
times. Each gets 504, and its instance is replaced. With a quick `ready`, or at 191e63c5, each gets 200.

**Promise.** `timeout` bounds the wait for the head, from when the server last read of the upload (docs/streams.md).

**Cause.** `runsHiddenRequests` spends up to half of the request's time, and `transfer.write` gives the watchdog only what is left.
The timeout ends the instance, and the trial's result with it, so the next upload is a first one again.

**Fix.** The trial's time is added to the request's, as that of a new worker's hook is.

**Test.** `TestTrialForHiddenRequestsTakesNoneOfARequestsTime`.

**Cost.** That request can take up to half of `timeout` longer.
