# J400: a twister that was kept to replay start-up's draws is renewed (open)

**Showed.** A C++ server seeded an `mt19937` from `random_device`, kept a copy, and drew. In a clone the copy no longer gave that number. Before [J71](bug-j71-generators-with-no-agent.md)'s renewal it did.

**Cause.** Every twister whose seed a second start lacks is filled anew. By reading, that includes one that a timer seeds with a constant later than the second start lives.

**Why it stays.** `saved = live` leaves the same memory as the dead temporary of `live = std::mt19937(seed)`, whose server must be renewed. Leaving both alone would bring back ids that repeat in every clone, which is worse and more common.
Renewing only the one that is further on would part a copy that follows its original. Copies do now keep their distance. There was no time for a warning, or for the timer.

**Test.** `TestCopyOfATwisterReplaysWhatStartUpDrew` is the expected failure.
