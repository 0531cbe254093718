# J2501: a Node.js server in h2c gets `end` for an upload that was cut

Found by a model checking the manual's caveats. A client sent 2 MB of 5 MB and left. The handler got `end`, and could keep that as the whole body.

**Cause.** Node.js 20 emits `end` after a reset with CANCEL. Any other code [ends a server](bug-j1521-an-abandoned-upload-crashes-node.md) that
does not listen for errors. Of four ways to read a body, `for await` and `pipeline` failed as they should. An `end` listener and `pipe` did not.

**Fix.** An agent withholds that one event, as Node.js does in HTTP/1. `close` still comes. Whole bodies gave the same events as before in all
32 combinations of reader, API, early answer and later reset.

**Test.** `TestNodeServerInH2CSeesNoEndOfAnUploadThatWasCut`.

**Cost.** A handler that cleans up in `end` must do so in `close`. A replica with no agent is as before.
