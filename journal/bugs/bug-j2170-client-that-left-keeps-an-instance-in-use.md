# J2170: a client that has closed its connection keeps a Go instance in use

Found by CI, at 518fe4eb. It was a regression of [J2023](bug-j2023-request-waits-behind-a-whole-answer.md)'s fix, and was never released.

**How it showed.** The case `function/idle` of `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops` failed in every run. Its buyers send
`Connection: close`, and its handlers flush an answer and then wait for the instance's stop. That stop never came.

**Cause.** After the last byte of an answer the gateway let go of the connection, even if no further request could come on it. So the client's
leaving no longer cancelled the request, which stayed open as a stream, and the instance never fell idle.

**Fix.** A request whose client asks for the close stays with its connection, as in 0.3. See also [J2171](bug-j2171-stop-has-the-client-cancel-its-handler.md).

**Test.** That case, unchanged. `TestDrainWaitsForAHandlerThatGoesOnAfterItsAnswer` needs a handler that has left its connection, so its request
is now the last but one.

**What stays.** After a client has left a connection that could have carried more, such a handler is in use until it returns, or for `idle_timeout`.
