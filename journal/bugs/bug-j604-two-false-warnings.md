# J604: false warnings for a push to Prometheus, and for ksuid

**How it showed.** A loop whose URL had the host's name was said to call only on some rounds. A statement with a ksuid was once said to repeat values.

**Cause.** A trial clone had its name in the first round, and an empty one in the rest. For ksuid, the likely cause is the name of a statement that each clone prepares once, which looks random, beside one chance match of an id's time and first letter; a model of that gave the same warning.

**Fix.** A trial whose calls are held back has one name throughout. Values that came up in both clones must still look random without the longest of them.

**Tests.** `TestCallThatNamesItsInstanceIsTheSameInEachRound` and `TestStatementThatEachClonePreparesOnceMakesNoIDOfAChanceMatch`, both seen to fail.

**Cost.** Exactly two repeated ids in ten now warn only if one alone has 64 random bits. A life that ends before its first push still logs it as cut off, which is J111.

**Second reading.** A tester ran it on a cluster. A push whose URL has the host's name gets no such warning, and ids from a seeded generator are still refused. One find: a URL with `os.Getpid()` still got the warning, since each round of a trial drew another. ksuid's part was only read.
