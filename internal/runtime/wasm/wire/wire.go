// Package wire is what a node and one of its worker processes say to each
// other, over two socket pairs. On the first the node sends one order at a time,
// and the worker ends it with Done or Failed. The second carries what may happen
// at any time: the guest's calls with their replies, and notices.
package wire

import (
	"time"

	"github.com/forktree/forktree/internal/image"
)

// WorkerName is a worker's argv[0], and is how it knows that it is one.
const WorkerName = "forktree-worker"

// The worker's ends of the socket pairs.
const (
	WorkerFD = 3 // for orders
	CallsFD  = 5
)

// TrayFD is a datagram socket, on which the node may leave a ticket and a request,
// at most TrayBytes in all, while another runs. The worker takes it as its next Invoke.
const (
	TrayFD    = 4
	TrayBytes = 32 << 10
)

// A Ticket names a request in the tray. One that came as an order has the zero
// Ticket. Each response ends with its request's, so none can be taken for another's.
type Ticket [8]byte

// A Kind says what a frame holds.
type Kind uint8

// Orders, from the node.
const (
	Compile   Kind = iota + 1 // a module; Done holds its machine code
	Load                      // Setup, with the code and memory files
	Boot                      // the module, for its data; runs the cold start
	Capture                   // Done holds the State
	Restore                   // Life; starts an instance from the snapshot, in place of any before it
	Invoke                    // a request; Done holds the response and a Ticket
	Refresh                   // the hook's input; in place of Boot, for a memory file that holds a snapshot
	Finish                    // ends the life's work. It may also come during an Invoke that has run too long
	SkipAgain                 // moves the clocks ahead by the Life's Skip and an odd part of a day, or by a uint64 that it holds, and has the guest catch up
	Survey                    // Done holds what a trial clone has seen of its loops since the last Survey
	Overdue                   // asks, during an Invoke that has run too long, whether the life is worth waiting for
	Reclaim                   // has a worn life give its garbage back. It ends with DoneAndWorn unless that made room
)

// Reports, from the worker.
const (
	Done         Kind = iota + 16
	DoneAndWorn       // like Done, and the instance is past its dirty budget
	Failed            // why; the worker then exits
	Faults            // a uint64 base address, with the userfaultfd that watches it
	Finishing         // Finish has work to wait for
	Finished          // in place of Done for Finish, with a description of the work that was cut off, if any
	KeepsWork         // in place of Done for Overdue: a restart might lose something
	KeepsNothing      // or else this
)

// Calls, from the worker. Each starts with a CallID and a uint32 timeout in
// milliseconds (0 for none), and gets exactly one reply.
const (
	HTTP        Kind = iota + 32 // an outbound request
	Database                     // a message for package pgpool
	BlockingSQL                  // the same in the format of the import "sql"
	Secret                       // a secret's name
	Seed                         // the uint32 digest of a generator's seed, before a snapshot
)

// MostSeeds bounds the calls of that kind in one start.
const MostSeeds = 4096

// Notices, from the worker.
const (
	Cancel      Kind = iota + 48 // a CallID
	ExportEnded                  // one that has used BlockingSQL
	Worn                         // the instance has passed its dirty budget with no request open
)

// Replies and notices, from the node.
const (
	Answer   Kind = iota + 64 // a CallID, then the answer
	NoAnswer                  // a CallID, then why there is none
	HangUp                    // the uint64 number of requests that were answered before the one whose client has gone
)

// A CallID is the guest's own uint32 name for a call, or Blocking.
type CallID uint64

// Blocking names the call for which the whole guest waits.
const Blocking CallID = 1 << 32

// The sizes of a call's first fields.
const (
	CallIDBytes  = 8
	TimeoutBytes = 4
)

// Setup holds what stays the same for all of a worker's lives.
type Setup struct {
	Name             string
	Env              map[string]string
	MemoryLimitBytes int64
	DirtyBudgetBytes int64
	MaxMessageBytes  int
	Grace            time.Duration
	RestLimit        time.Duration // how long a guest that is to be captured may take to come to rest
	StaleHosts       []string      // whose data a life may keep from start-up
	RepeatingJobs    []string      // where a daily job may write in every life
	Idempotent       bool          // a request may be run again
	Rehearsal        bool          // the start's calls reach nobody. Unless it has a DateShift, its clocks are far ahead
	DateShift        time.Duration // is added to the time of day, for a rehearsal and its trial clones
	State            State         // zero before a cold start
}

// State is all of a snapshot that is neither code nor memory.
type State struct {
	MemoryBytes int64
	Globals     []uint64      // the bits of each mutable global, in order
	Monotonic   time.Duration // the guest's clocks at the capture
	Wall        time.Duration // since 1970

	// Schedules says that the guest runs between requests, and can be asked to finish.
	Schedules bool `json:",omitempty"`
	// Loops is what the deploy's trial found out about the guest's loops. Each life is told.
	Loops []byte `json:",omitempty"`
	// Seeds holds the digests of the seeds that Go's generators keep, since other starts had them too.
	Seeds []uint32 `json:",omitempty"`
	// Release names the deploy that the snapshot comes from; a refresh keeps it.
	// Only the node uses it.
	Release string `json:",omitempty"`
	// Warning is the guest's, at the capture. The node passes it on, and does not keep it.
	Warning string `json:",omitempty"`
}

// A Life is one stretch of a clone's existence, from the snapshot to rebirth.
// Done holds the uint64 address of its linear memory.
type Life struct {
	Identity string        // as the guest is told it
	Guard    image.Guard   // what to map the memory file with
	Trace    bool          // map page by page, so that the page table shows what was touched
	Skip     time.Duration // moves the guest's clocks ahead, for a trial

	DateStands bool // only the monotonic clock is moved
}
