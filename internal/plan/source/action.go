package source

import "time"

// A ConnID names one connection of one fetch.
type ConnID int

// A Role says what a connection is for.
type Role string

const (
	Bulk Role = "bulk" // the parent says what it has, and sends what is asked for
	Lazy Role = "lazy" // the child asks for single chunks; it takes a slot at both ends
)

// A Kind says what an action is.
type Kind string

const (
	Open  Kind = "open"  // dial Node as Conn, in a Role
	Close Kind = "close" // hang up Conn, or stop dialling it
	Ask   Kind = "ask"   // ask Conn for Count chunks, from Chunk on

	// These three are only news.
	Orphaned Kind = "orphaned" // Node stopped serving, for Cause
	Rescued  Kind = "rescued"  // Node took over; Took counts from the last sign of the one before
	Refused  Kind = "refused"  // Node did not give a lazy link, for Cause

	// One of these comes last, after every connection is closed.
	Done Kind = "done"
	Lost Kind = "lost" // no reachable node has the missing chunks
)

// An Action is something for the caller to do or to know.
type Action struct {
	Kind Kind
	Conn ConnID
	Role Role
	Node string
	Peer bool // Node is one of the feed's peers
	// Planned says that Node is named by the feed, and so is worth waiting for if its
	// own order has not reached it yet.
	Planned      bool
	Chunk, Count int
	Cause        Cause
	Took         time.Duration
}

// A Cause says why a connection was given up.
type Cause string

const (
	Crashed    Cause = "crashed" // the connection broke, or could not be made
	BadChunk   Cause = "bad chunk"
	NoSnapshot Cause = "no such snapshot"
	Busy       Cause = "too many streams"
	NoSlot     Cause = "no free slot"
	NoOwnSlot  Cause = "no free slot here"

	// The machine finds these out by itself.
	Frozen   Cause = "frozen"
	Crawling Cause = "crawling"
	Starved  Cause = "starved" // alive, but it has had nothing to send for too long
)

// An Offer is what a parent has to tell since its last one. Its sets only grow.
type Offer struct {
	Has     []Word
	Claimed []Word // it has asked a source for these; only peers are told
}
