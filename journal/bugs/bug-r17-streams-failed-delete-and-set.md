# R17: open streams made `delete` and `set` fail

**Found by** a model testing a request's way from outside.

**How it showed.** With default manifests and a stream open, both commands exited with 1 after 30 s.

**Cause.** They waited 30 s, which is also the default `stream_grace`.

**Fix.** While nodes answer, they wait for the function's `stream_grace` and `grace` too. Their errors name streams. At first that
wait ended after a minute, so a longer grace still failed them.

**Tests.** `TestDeleteAndALoweredQuotaWaitForTheGraceOfStreams` and `TestCommandsOutwaitTheLongestGraceOfStreams`.

**Cost.** With the longest `stream_grace`, such a command takes an hour, as does a release or a rollback meanwhile. The change is
made at once, and stands if the command is interrupted.
