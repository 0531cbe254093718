# R18: a sample whose path had a space was never sent

**Found by.** A model testing a request's way from outside.

**Seen.** The deploy passed, and the server had had no sample.

**Cause.** The request could not be written, and the 400 that the node made up counted as an answer.

**Fix.** A node escapes spaces in its own requests, as a browser does, so stored revisions work too. A deploy refuses a sample's header
that HTTP cannot carry.

**Test.** `TestServersSampleIsSentOrRefused`.
