# J194: a server that never states a length got 502 for a body with `HTTP/` in it

**How it showed.** PHP's own server sends neither length nor chunks. A stand-in that does the same ran a POST that quoted an error message, and the buyer got 502.

**Cause.** [J170](bug-j170-half-an-answer-to-a-post.md)'s fix blamed every such answer on `Connection: close`.

**Fix.** Once an instance has answered so without that header, as it may when it is asked whether it is ready, these answers are treated like its others.

**Test.** `TestServerThatNeverStatesALengthAnswersABodyThatLooksLikeHTTP`, which failed before.

**Limits.** Until then such a request still gets 502, as it may if `ready` is a static file.

**Second reading.** Ran a stand-in that omits the length at one path, and at another only when it is told that the connection ends. After one answer from the first, half an answer from the second was passed on, which this fix made possible again (known issue J200).

The fix stays: without it every such request to a server like PHP's fails after it has run, while J200 needs a server that mixes both habits and then dies in mid-answer.
