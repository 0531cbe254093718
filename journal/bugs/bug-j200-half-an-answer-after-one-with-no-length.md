# J200: half an answer passed once another had had no length

**How it showed.** One handler ended its connection of its own accord. After that, half of another's answer was passed on, which had no chunks only because its request said `Connection: close`.

**Cause.** [J194](bug-j194-server-that-states-no-lengths.md)'s fix took one answer with no length for the habit of the whole server.

**Fix, in part.** Such an answer now passes only if every other answer of the instance has ended its connection, and none came in chunks. One answer to the contrary, as Jetty gives at `ready`, settles it for good.
PHP's own server no longer has to omit a length first.

**Tests.** `TestHalfAnAnswerIsNotPassedOnAfterAnotherHadNoLength` and `TestPHPsFirstAnswerMayBeToABodyThatLooksLikeHTTP`, which runs PHP. Both failed before.

**Cost.** A server that omits lengths, but does not say `Connection: close` with the answers that have one, gets 502 for a body that looks like HTTP.

**What is left, and why.** Take three servers that have ended every connection so far. The first is PHP's own. The second has a handler that sends chunks unless it is told `Connection: close`, and then fails in mid-answer.
The third has one that keeps its connection and leaves the body unread. Without the header the third runs a stranger's request. With it the first two send the same bytes, which are whole from one and half from the other.
So whatever passes PHP's answer passes the half, and to refuse both would fail PHP's requests after they have run, which was J194. We know of no real server like the second.
`TestHalfAnAnswerOfAServerThatHasEndedEveryConnectionIsNotPassedOn` is the expected failure.

**Considered, not built.** To say `Connection: close` with every body would need no search, but would fail every flushed answer of Jetty's to a POST. To hand a body over line by line, each once the last has been read,
would need no header, but does not hold for a server that reads ahead.

**Second reading.** Only read. The argument holds for a body that is sent as it came. Chunks that divide `HTTP/` and `GET` would need no header, but servers such as Python's `http.server` do not read chunked requests.

**Given up,** after both remaining choices were built and run. With such answers refused, the half answer was stopped, and so was PHP's whole one (`TestPHPsFirstAnswerMayBeToABodyThatLooksLikeHTTP` failed).
With no `Connection: close` for a server that has ended every connection, both of those tests were right, but the third server above ran a `GET /refund` that was hidden in a body. That is worse than the bug.

**Closed.** The argument above assumes that all we know of a server is what it has sent. But the node can see which program holds the port. PHP's own server reads one request from a connection, with all of its body, so it needs no
`Connection: close`, and then nothing that we said has changed its answer. It is known by its command line (`php -S`). Every other server gets the header, and its HTTP/1.1 answer with no length gives 502, whatever its habits so far.

Response headers were the other way to know PHP. `X-Powered-By` can be turned off, and also comes from PHP behind any other server.

The cost is J194 again for a server like PHP's that is not PHP's. We know of none, and the error says to set `Content-Length`. `TestHalfAnAnswerOfAServerThatHasEndedEveryConnectionIsNotPassedOn` now passes.
`TestPHPAnswersABodyThatLooksLikeHTTP` runs PHP as a clone and as a replica, and checks that a request hidden in an unread body is not run. The stand-in's test went, since it asked for what is now refused.
