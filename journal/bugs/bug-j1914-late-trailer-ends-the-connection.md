# J1914: the trailer of a refused upload ends its HTTP/2 connection, with the other requests on it

Found by a model testing the fixes from outside. It shows at 191e63c5 too.

**Steps.** Deploy a Node.js server that answers uploads with 401 at once, and a purchase after 4 s. Over a link with a round trip of
80 ms, send a purchase and, on the same connection, uploads that end in an announced trailer after 0.3 to 1.5 s. The client gets
GOAWAY with PROTOCOL_ERROR, and the purchase no answer. Without trailers it gets 200.

**Promise.** Every accepted request gets one response or an explicit error, and trailers pass through.

**Cause.** The gateway resets an upload half a second after its refusal. A trailer that crosses that reset is a HEADERS frame for a
closed stream, which RFC 9113, section 5.1, says to discard. `processHeaders` of net/http takes it for a new stream with too low an id,
and ends the connection. `h2Rewriter` passes it on.

**First fix.** The rewriter remembered the streams that were reset, and dropped their trailers. It learnt of a reset as that was written,
so a trailer that arrived between net/http's decision and its write still ended the connection.

**Fix.** net/http no longer sees a trailer. The rewriter keeps it for the handler, and passes on an empty DATA frame that ends the stream. For a stream that
has been reset, that costs one more reset at most. The rewriter knows up to 500 uploads of a connection, twice what a client may open, and resets any more.

**Test.** `TestTrailerThatCrossesAResetLeavesItsConnectionOpen`. The race and its test [went with the rewriter](../decisions/one-http2.md).
