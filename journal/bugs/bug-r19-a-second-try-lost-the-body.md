# R19: an upload that was tried again lost what the first try had read

**Found.** By a model testing a request's way from outside.

**How it showed.** With traffic split between a server and a Go function whose instance was killed, 4 of 12 handlers took 1,000 of
51,000 bytes for whole.

**Cause.** The pool gathered the body into a buffer of its own, and the next try got the used `Body`.

**Fix.** The pool hands the gathered request back for the next try. `place` makes no further try with a body that anybody has
touched.

**Test.** `TestUploadThatIsTriedAgainIsWhole`.
