# K62: no test cut an answer in HTTP/1.0 behind HAProxy

**Found by** a model that read the tests which had been eased after failures.

986f66b7 changed `TestNoStreamEndsCleanlyWhenItsInstanceOrANodeGoes` in three ways.

| Change | Verdict |
|---|---|
| HAProxy runs in `mode tcp`. | As strict. The test runs the shipped file, and changing that was the fix. Other set-ups are [K12](bug-k12-haproxy-hid-an-abort.md). |
| A WebSocket behind it may be closed, and not reset. | As strict. In that protocol only a closing frame is a clean end, and any byte fails the test. |
| An endless stream in HTTP/1.0 gets 501 there. | **Weaker.** Other answers are held until they are whole, and the test tried only one that succeeds. |

**Fix.** The test now also has a server abort such an answer, and wants 502, with and without TLS and from both kinds of server. With
the holding switched off it gets 200, and fails. The system needed no change.
