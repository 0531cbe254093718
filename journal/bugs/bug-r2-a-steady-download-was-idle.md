# R2: a steady download was aborted as idle

**Found.** By a model testing a request's way from outside.

**How it showed.** With `idle_timeout: 5s`, a reader at 500 KB a second was cut after 4 MB.

**Cause.** The instance's clock ran while buffers were being emptied.

**Fix.** It runs only while the node waits for the instance. The gateway times its own writes to the client.

**Test.** `TestSlowReaderDoesNotMakeAnAnswerIdle`.
