# V6: a direct request's error quoted a secret

**Found by** a model testing the operator's tools from outside.

**How it showed.** A server wrote its key into an answer's head, and `invoke --revision` printed it in `malformed MIME header`.

**Cause.** The error was redacted for the log, and returned as it was.

**Fix.** A request's error is redacted as it leaves the instance. The error for a reserved metric no longer quotes its name.

**Test.** `TestNeitherErrorsNorLastWordsOfAServerAreLostOrLeak`.

**Cost, and what failed.** Nothing.
