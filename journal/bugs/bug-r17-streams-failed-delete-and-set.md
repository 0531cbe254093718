# R17: open streams made `delete` and `set` fail

**Found by** a model testing a request's way from outside.

**How it showed.** With default manifests and a stream open, both commands exited with 1 after 30 s.

**Cause.** They waited 30 s, which is also the default `stream_grace`.

**Fix.** While nodes answer, they wait for the function's `stream_grace` and `grace` too, up to a minute. Their errors name streams.

**Tests.** `TestDeleteAndALoweredQuotaWaitForTheGraceOfStreams`.

**Cost.** With a longer grace they still fail, and the change stands.
