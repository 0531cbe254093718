# J1820: `HEAD` to a Go function states the length of the answer's first part as that of the whole

Found by a model testing Go functions from outside. A handler writes an export of 3,000,000 bytes, and sets no length. `GET` gives
all of it, and `HEAD` says `Content-Length: 1048576`. One that flushes after each of 50 lines of 100 bytes gets `Content-Length: 100`.
With 900 KB and no `Flush` the length is right. `net/http` states none in these cases. A client that sizes its download by `HEAD` takes a part for the whole.

**Promise.** A Go function behaves as the same code does on a normal server, but for the listed differences.

**Cause.** For `HEAD`, `Exchange.answerInPieces` hands the stream's head to `answerWithTrailer`, which takes the bytes that came with it for the body.

**Fix.** Such an answer states only a length that its handler has set.

**Test.** `TestHeadStatesNoLengthForAnAnswerInParts`.
