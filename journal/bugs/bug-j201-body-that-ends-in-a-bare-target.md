# J201: a body that ended in `GET` and a word with no slash was run as a request

**How it showed.** Python's `http.server` left `GET refund?order=1` unread, and ran it when the connection ended.

**Cause.** [J193](bug-j193-body-that-ends-in-a-request.md)'s fix guessed that a target has a slash, to spare bodies such as `{"item":"WIDGET PRO"}` the header that costs Jetty its chunks.

**Fix.** The guess is gone. The connection's end can no longer end a body's line: if the body has `GET` in it anywhere, the node writes all of it, and after the answer ` - - -`, with which no request line ends.
What is still searched for is HTTP's own grammar: a version, or `GET`, one word and a newline.

**Test.** `TestNoEndOfABodyThatIsLeftUnreadIsRunAsARequest` runs seven bodies, read in part or not at all, and a hang-up against Python's server. Five of the eight ran as requests before.
In `TestWhichBodiesMayHideARequest`, `GET /after-clone` no longer needs the header; the new test runs that case.

**Cost.** A server is not told of a hang-up if the body has `GET` in it, and may log a bad request after its answer.

**Second reading.** Ran bodies of 11 bytes, 1 MiB and 16 MiB that end in `GET /refund`, read and unread, against Node.js, `http.server`, gunicorn, waitress, PHP, WEBrick, nginx, Jetty, Tomcat and Go, through the node's client with no clone. Every answer was right and nothing ran as a request. An answer that leaves 16 MiB unread now waits for the server to close: 0.5 s with Go, and 1 s with Tomcat.
