# J1521: one client that abandons an upload crashes a Node.js h2c server, which loses its confirmed orders

Found by a model testing the gateway from outside. It is a regression: at a219218a the server lives. A server with
`protocol: h2c` uses `server.on('stream')`, answers an upload with 202 and reads on. A client sends half of 2 MB and closes. The
server dies of an unhandled `ERR_HTTP2_STREAM_ERROR`, and 20 of 20 confirmed orders in its memory go with it. With no node before
it, the same server outlives both a client that cancels and one that closes.

**Promise.** A client that leaves cancels its request, and no other.

**Cause.** Since 2eca2e93, `h2cTransfer.finish` resets an answered stream with INTERNAL_ERROR, so that Node.js does not take the
cut for the body's end. Node.js makes an `error` event of any code but CANCEL and NO_ERROR, which ends a process that has no
listener on that stream.

**Fix.** Every stream is reset with CANCEL, as a client's own would be. Six ways to end one were tried on Node.js 20: both codes, a
close and a TCP reset, and those two after a GOAWAY. Each gives either `end` or `error`, and the `request` API gives `end` for all.

**Test.** `TestAbandonedUploadDoesNotEndANodeServerThatHasAnsweredIt`.

**Cost.** A Node.js handler must look at `stream.rstCode` to tell a cut upload from a whole one, as it must with no node before it. An agent [has since mended that](bug-j2501-node-ends-a-cut-upload.md).
