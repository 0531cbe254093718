// Package wire is what a node and one of its worker processes say to each
// other. On a socket pair the node sends one order at a time, and the worker ends it
// with Done or Failed. Two pipes carry the traffic, which may come at any time: requests
// and responses, the guest's calls with their replies, and notices.
package wire

import (
	"time"

	"github.com/forktree/forktree/internal/memory/image/private"
)

// WorkerName is a worker's argv[0], and is how it knows that it is one.
const WorkerName = "forktree-worker"

// The worker's descriptors.
const (
	WorkerFD = iota + 3 // for orders
	ClaimsFD
	TrafficInFD
	TrafficOutFD
)

// A Kind says what a frame holds.
type Kind uint8

// Orders, from the node.
const (
	Compile  Kind = iota + 1 // a module; Done holds its machine code
	Load                     // Setup, with the code's file and, but for a replica, the memory's
	Boot                     // the module, for its data; runs the cold start. Done holds 1 if the guest has a scheduler
	Capture                  // Done holds the State
	Restore                  // Birth; starts a clone from the snapshot
	Refresh                  // the hook's input; in place of Boot, for a memory file that holds a snapshot
	Finish                   // ends the instance's work. It may also come beside requests that have run too long
	Rest                     // a uint64 time, in which the guest is to come to rest. Done holds what is still going on
	RunHooks                 // in a replica, in place of Capture and Restore
	Skip                     // a uint64 time, by which a trial clone's clocks move ahead
)

// Reports, from the worker.
const (
	Done      Kind = iota + 16
	Failed         // why, also among the traffic; the worker then exits
	Faults         // a uint64 base address, with the userfaultfd that watches it
	Finishing      // the worker has got the order Finish
	Finished       // in place of Done for Finish, with a description of the work that was cut off, if any
)

// Calls, from the worker. Each starts with a CallID and a uint32 timeout in
// milliseconds (0 for none), and gets exactly one reply.
const (
	HTTP     Kind = iota + 32 // an outbound request
	Database                  // a message for package pgpool
	Secret                    // a secret's name
	Part                      // a Ticket, then the next part of its response
)

// Notices, from the worker.
const (
	Cancel   Kind = iota + 48 // a CallID
	Grown                     // the uint64 bytes that the instance now needs set aside
	Retire                    // why the instance should be replaced
	GiveBack                  // the uint64 number of a database loan that is over
	Response                  // a Ticket, then the response
)

// Replies and notices, from the node.
const (
	Answer   Kind = iota + 64 // a CallID, then the answer
	NoAnswer                  // a CallID, then why there is none
	Request                   // a Ticket, then the request
	HangUp                    // the Ticket of a request whose client has gone
	SetAside                  // the Ticket of a request whose handler has had its grace
)

// A CallID is the guest's own uint32 name for a call, or Blocking.
type CallID uint64

// Blocking names the call for which the whole guest waits.
const Blocking CallID = 1 << 32

// The sizes of a CallID or a Ticket, and of a call's timeout.
const (
	NumberBytes  = 8
	TimeoutBytes = 4
)

// Setup is what a worker knows of its function.
type Setup struct {
	Name             string
	Env              map[string]string
	MemoryLimitBytes int64
	DirtyBudgetBytes int64
	ReservedBytes    int64 // what the node has set aside; 0 during a deploy, when memory is not reported
	MaxMessageBytes  int
	Lanes            int
	Grace            time.Duration
	RestLimit        time.Duration // how long a guest that is to be captured may take to come to rest
	Replica          string        // its identity, if it is one
	State            State         // zero before a cold start

	// Only legacy guests ask about these.
	StaleHosts, RepeatingJobs []string
	Idempotent                bool
}

// State is all of a snapshot that is neither code nor memory.
type State struct {
	MemoryBytes int64         // of linear memory; 0 in a snapshot that gives only replicas
	Globals     []uint64      // the bits of each mutable global, in order
	Monotonic   time.Duration // the guest's clocks at the capture
	Wall        time.Duration // since 1970

	// Schedules says that the guest runs between requests, and can be asked to finish.
	Schedules bool `json:",omitempty"`
	// Release names the deploy that the snapshot comes from; a refresh keeps it.
	// Only the node uses it.
	Release string `json:",omitempty"`
	// CodeName stands for the module and the program that compiled it. Only the node uses it.
	CodeName string `json:",omitempty"`
	// Warning is the guest's, at the capture. The node passes it on, and does not keep it.
	Warning string `json:",omitempty"`
	// Cold is zero in a snapshot that cannot start a replica. Only the node uses it.
	Cold Cold `json:",omitzero"`

	// Loops and Seeds are what a legacy guest was told at its deploy, and asks for in each clone.
	Loops []byte   `json:",omitempty"`
	Seeds []uint32 `json:",omitempty"`
}

// Cold is what a snapshot holds for replicas.
type Cold struct {
	ModuleOffset, ModuleBytes int64 // compressed, in the snapshot's memory, after linear memory

	StartTime  time.Duration
	StartBytes int64
	// BusyFrom is the first step of a start after which the deploy's replica did not come to rest, or 0.
	BusyFrom int `json:",omitempty"`
}

// A Birth starts a clone. Done holds the uint64 address of its linear memory.
type Birth struct {
	Identity string        // as the guest is told it
	Guard    private.Guard // what to map the memory file with
	Trace    bool          // map page by page, so that the page table shows what was touched
	NoHook   bool          // for a trial that is to show the calls of timers alone
}
