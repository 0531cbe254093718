# Repeating ids: telling a cloned generator from values that are rightly equal

**Problem.** In 8,000 requests to eight clones, `xid` repeated about 6,800 times, `ulid.Make` about 80 and pooled UUIDs 192,
with no warning. A library's state cannot be renewed from outside, so a deploy has to find it. A wrong refusal is costly too:
most of what two clones answer is equal, and should be.

## What counts as a repeat

Only the last row was built. The others fell to examples, which are now cases in the tests.

| Option | Where it fails |
|---|---|
| Equal values in the two clones' nth answers | A ULID begins with the time, so none is equal. A clone that drew one id more shifts them all |
| Decode each known format | Misses `order_<random>_<time>`, and every format that we have not met |
| Any 64 random-looking bits that both clones give | A signature of the present second; two picks from one catalogue; a constant prefix and one random character |
| **Pieces of ten characters that come up in one request of each clone, in the same order, in half of the requests** | Chosen |

- **The clones run one after the other.** Side by side they would make more ids collide, but so would everything that comes from
  the clock. In turn they share one tick at most, so no rule for times is needed.
- **Order tells a generator from a catalogue.** With one to eleven picks a request from 3 to 1,000 records, none of 1,000 trials was
  refused. Chance meetings there can still warn.
- **Randomness is measured across the values,** since sixteen characters say little of themselves: a value's own part is the
  longest run that no other value shares four characters with. Constants and counters drop out.
- xid and ObjectId are counters behind a number drawn once, as chi's request id is. Nothing in their shape sets them apart, but they
  serve as keys. They are the only formats that are refused by name, and only if their time is the present.

## Wrong guesses

- The first estimate padded all values alike, so a shared first character cost a value its edge. Exactly 64 bits then only warned,
  in hex at the 27th seed and in decimal at the first. The table's cases found it.
- The MongoDB driver was on the list of libraries to warn of. gin links it for its BSON binding, so every gin program would have
  been warned. The mark is now the name of the function, which the linker drops if nobody calls it.
- gin answered 200 to a panic behind its gzip middleware, which looked like our bug. A normal server does the same.
- echo's request id does repeat, though it is read from `crypto/rand`. It is why a tracing header, and an answer that quotes one,
  only warn. The same value as an `Idempotency-Key` is refused.
- A clone that is reborn after every request gives one id for ever, which looks like a constant. Trial clones get a larger budget.

The three clones added 0.1 to 0.2 s to the deploys of chi, gin and echo, on a shared 32-core machine.

## How warnings travel

They are steps of the deploy's progress that begin with `warning: `. Steps already reached the terminal, a line each, through both
runtimes, `publish` and the API, also when the deploy then failed. A second callback would have changed five signatures for the same result.
