# E7: a body reached a cloned server as a second request

**How it showed.** A GET's body held `POST /after-clone` with `Forktree-Seed`. Python's `http.server` left it unread, and then ran it.

**Cause.** Each request had a connection of its own, but nothing told the server that no other would follow.

**Fix.** A request whose body may hide another says `Connection: close`.

**Test.** `TestABodyThatIsLeftUnreadIsNotTakenForARequest`. The case that first showed it was run again with Python, and passed.

**Cost.** Some servers then state no length for an answer that they would have sent in chunks, and [such an answer fails](bug-j170-half-an-answer-to-a-post.md).

**Left.** A server that leaves bodies unread and also goes on after `Connection: close` breaks HTTP twice, and is still open to this.

**Second reading.** Ran Jetty with a handler that fails in mid-answer: told `Connection: close`, it sends no chunks, so the half looks whole. That is [J170](bug-j170-half-an-answer-to-a-post.md), and is fixed.
