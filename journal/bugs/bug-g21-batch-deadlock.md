# G21: batches of certain sizes deadlocked

**How it showed.** Over a Unix socket, batches of 250 to 300 KB with large results hung until their deadline.

**Cause.** The last piece of a long message also carried the request to receive. If sending it blocked because the server's output was full, nobody else could read.

**Fix.** Only a message of one piece carries both.

**Test.** `TestBatchesThatFillBothDirectionsEnd`.

**Cost and limits.** One more call to the node for a message over 64 KiB.

**Second reading.** Read the code and ran its test; found nothing.
