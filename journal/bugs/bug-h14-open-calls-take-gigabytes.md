# H14: one request's open calls took gigabytes of its node's memory

**How it showed.** A guest with 128 MB started 128 calls with one 16 MB buffer, and its node passed 2 GB under a limit of 512 MB.

**Cause.** The node copies each body, and nothing bounded or counted the copies.

**Fix.** The payloads of an instance's open calls, and their answers as they arrive, are counted. A call that would take them past 128 MB, or past a lower `memory_limit_mb`, fails with an error; the bound is never below one request and one answer of the largest size. The node adds the count to the instance's own memory when it holds itself to `--memory-limit-mb`.

**Test.** `TestCallsToHostsAndDatabases` has uploads and downloads. Adding the count to the node's limit has no test of its own.

**Cost and limits.** A function with many large calls at once now sees some fail. The node's real use is two to three times the count, since bodies are copied and buffers grow.

**Second reading.** Read the code and ran its test; found nothing.
