# R15: a Go function lost a lane with each stream that was cut

**Found.** By a model testing a request's way from outside.

**How it showed.** Its lanes went from 4 to 2, and stayed so.

**Cause.** The pool asked for the channel of the handler's end before another goroutine had set it, and waited on nil.

**Fix.** The channel is made with the stream.

**Test.** `TestStreamTellsOfItsHandlersEndThoughItIsAskedBeforeTheCut`.
