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
	Unchanged                // what the caller has is still good
)

// Watch comes before a Read, in the goroutine that asks. done is nil if the result is of
// no interest. A reload is one that requests must wait for, so its calls need Expect.
var Watch = func(Read) (done func(Result), isReload bool) { return nil, false }

// Expect comes before a call of a reload's, and before one that opens a connection, which may be for a reload.
var Expect = func() (answered func()) { return func() {} }

// Allow may hold a call back or refuse it, in its caller's goroutine. It comes before Announce.
var Allow = func(writes bool) error { return nil }
