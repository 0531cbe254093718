# J193: a body that ended in `GET /path` was run as a request

**How it showed.** Python's `http.server`, run alone, left the body `GET /after-clone` unread, and ran it when the connection closed. A node sent such a body without `Connection: close`.

**Cause.** [J170](bug-j170-half-an-answer-to-a-post.md)'s search wanted a newline, and the connection's end does as well.

**Fix.** A last line with no newline counts too, if its last word has a slash.

**Test.** `TestWhichBodiesMayHideARequest`, which failed before.

**Second reading.** Ran nine endings against Python's `http.server` alone. It also runs a last target that has no slash, such as `GET refund?order=1`, which the search misses ([J201](bug-j201-body-that-ends-in-a-bare-target.md), since fixed).
