# D1: one function's log line stopped planning for all

**How it showed.** A hook failed and logged a long Russian line, which was cut inside a letter. About 3,000 planning messages were dropped, `scale` of another function failed, and so did `status`.

**Cause.** The line travelled in a `Refusal`. CBOR's decoder and protobuf's encoder both refuse a whole message for one string that is not UTF-8.

**Fix.** `event.Text` makes such words valid and at most 4 KiB where they enter a pool's failure, a planner's refusal or an event. The planners' decoder accepts bad strings, which older nodes still send. Every handler of the API mends the strings of its answers, so a field that is added later is safe too.

**Test.** `TestReasonsAreValidAndShort`, `TestMessageWithABrokenLetterIsStillRead` and `TestAnswerThatQuotesABrokenLetterArrives`.

**Cost and limits.** Each answer of the API is walked once more; that was not measured. A long reason loses its middle.

**Second reading.** Read, and its tests rerun; nothing found. A map's keys are not mended, but those in answers are names, which are checked.
