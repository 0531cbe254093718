# F16: seven common generators repeated ids

**Showed.** nanoid, ObjectId, NumPy, SQLite's `random()`, Ruby's `rand`, PHP's `mt_rand` and Go's `math/rand/v2` repeated across clones, with a warning at most.

**Fix.** Six are renewed. Node.js's agent fills the stocks of nanoid and uuid, and bson's five bytes, again at their first use in a clone. Python's wraps NumPy and bson as they are imported.
Ruby has an agent of its own. The preloaded library replaces `sqlite3_randomness`, and calls `php_mt_srand` when a clone first reads a clock or accepts.

Go's cannot be renewed. Nearly every Go server links it, so the deploy reads the table of functions, and refuses only a program whose own module calls or inlines it.
Go's id libraries and Java's ObjectId are refused too. `shared_generators` excuses each.

**Tests.** `TestGeneratorsThatTheSampleDoesNotReachDifferOrAreRefused`, `TestIDsOfLibrariesDiffer`, `TestRubysRandAndItsOpenSSLAreRenewed`. Reading arm64's calls has not been run.

**Cost.** A constant that a long-lived PHP process gave `mt_srand` at start-up is lost. `default_rng` returns a subclass.

**Still open, as J71.** C's, Perl's and Rust's generators, NumPy's other ones, and private or bundled copies of the libraries. Nothing shows from outside whether a request draws from them.

**Second reading.** Ran. A Go server that never draws, but calls `http.Post` from a ticker, was refused for `math/rand`: a package's list of files holds more than its code uses. Each of the module's functions is now asked for its own files, with a new case in `TestGeneratorsThatTheSampleDoesNotReachDifferOrAreRefused`. J71 stands.
