# R5: a queued upload ran after its client had hung up

**Found.** By a model testing a request's way from outside.

**How it showed.** 3 of 3 handlers began over a second after the close.

**Cause.** A close counted only once the body had been read, and nothing reads it in the queue.

**Fix.** A close also cancels an upload that has had no reader yet.

**Test.** `TestQueuedUploadWhoseClientHangsUpNeverRuns`. `TestUploadThatIsCutShortOrUnreadEndsItsConnection` now sends more than any
buffer holds before it closes, so that its function has begun.

**Left.** A client's close that is stuck behind its own unsent bytes has not reached the node.
