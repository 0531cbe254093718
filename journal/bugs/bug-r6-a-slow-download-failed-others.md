# R6: a slow download failed other clients' requests

**Found.** By a model testing a request's way from outside.

**How it showed.** 5 of 20 small requests to a Node.js h2c server got 502.

**Cause.** Node.js refuses new streams on a connection that has over 10 MB unsent.

**Fix.** That of [R7](bug-r7-an-unread-upload-held-up-others.md). A connection whose answer was cut is not used again.

**Test.** `TestUnreadUploadHoldsUpNoOtherH2CRequest` checks that no request shares a busy connection.
