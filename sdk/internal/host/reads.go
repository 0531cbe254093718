package host

// A Read is a call or a statement whose result a program may keep.
type Read struct {
	From      string        // a host or a database, for a log
	Subject   string        // what is asked, and where
	Gets      bool          // it is a GET
	Arguments func() []byte // the rest of the question, which is seldom needed
}

// A Result is how a Read ended.
type Result struct {
	Outcome Outcome
	Digest  uint64 // of the data
}

// An Outcome is a kind of Result.
type Outcome uint8

// The outcomes.
const (
	Failed    Outcome = iota // it may succeed later
	Data                     // there is something to keep
	NoData                   // the answer is final, and has none
	Token                    // a credential, which the host that is shown it will judge
	Unchanged                // what the caller has is still good
)

// A Watcher follows a Read.
type Watcher struct {
	Done     func(Result) // nil if the result is of no interest
	IsReload bool         // requests must wait for it, so its calls need Expect
	Harmless bool         // it writes nothing, whatever it looks like
}

// Watch comes before a Read, in the goroutine that asks.
var Watch = func(Read) Watcher { return Watcher{} }

// Expect comes before a call of a reload's, and before one that opens a connection, which may be for a reload.
var Expect = func() (answered func()) { return func() {} }

// Allow may hold a call back or refuse it, in its caller's goroutine. It comes before Announce.
var Allow = func(writes bool) error { return nil }

// MayWrite may refuse a call or a statement that changes something, by its host or database, its method or first word, and a call's path.
var MayWrite = func(to, verb, path string) error { return nil }
