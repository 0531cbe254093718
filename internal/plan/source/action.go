package source

import "time"

// A ConnID names one connection of one fetch.
type ConnID int

// A Role says what a connection is for.
type Role string

const (
	Bulk  Role = "bulk"  // the parent pushes one stripe
	Lazy  Role = "lazy"  // the child asks for single chunks; it takes a slot at both ends
	Probe Role = "probe" // asks what a node has to offer
)

// A Kind says what an action is.
type Kind string

const (
	Open  Kind = "open"  // dial Node as Conn, in a Role; a bulk stream is for Stripe
	Close Kind = "close" // hang up Conn, or stop dialling it

	// These three are only news.
	Orphaned Kind = "orphaned" // Node stopped serving, for Cause
	Rescued  Kind = "rescued"  // Node took over; Took counts from the last sign of the one before
	Refused  Kind = "refused"  // Node did not give a lazy link, for Cause

	// One of these comes last, after every connection is closed.
	Done Kind = "done"
	Lost Kind = "lost" // no reachable node has what Stripe lacks
)

// An Action is something for the caller to do or to know.
type Action struct {
	Kind   Kind
	Conn   ConnID
	Role   Role
	Node   string
	Stripe int
	Cause  Cause
	Took   time.Duration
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

// News is what a connection has brought since it was last reported on.
type News struct {
	Chunks   int
	CaughtUp bool // the parent said that it has sent all it has, so any delay is further up
	Behind   bool // the child is too busy to read, so any delay is its own
}

// An Offer says how much a node has of what one stripe lacks.
type Offer uint8

const (
	None Offer = iota
	Some
	All
)
