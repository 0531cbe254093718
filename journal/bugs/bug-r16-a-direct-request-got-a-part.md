# R16: a direct request got a part of an h2c server's answer

**Found.** By a model testing a request's way from outside.

**How it showed.** `invoke --revision` printed 1,114,112 of 3,000,000 bytes, and exited 0.

**Cause.** HTTP/2 had a reader of its own, without the checks of HTTP/1.1.

**Fix.** Both use `response.readAll`.

**Test.** `TestDirectRequestGetsAllOfItsAnswerOrAnError`.
