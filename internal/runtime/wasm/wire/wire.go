// Package wire is what a node and one of its worker processes say to each
// other over a socket pair. The node sends one order at a time, and the worker
// ends it with Done or Failed. In between, it may send Faults, Fetch, Secret and SQL.
package wire

import (
	"time"

	"github.com/forktree/forktree/internal/image"
)

// WorkerName is a worker's argv[0], and is how it knows that it is one.
const WorkerName = "forktree-worker"

// WorkerFD is the worker's end of the socket pair.
const WorkerFD = 3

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
	Compile Kind = iota + 1 // a module; Done holds its machine code
	Load                    // Setup, with the code and memory files
	Boot                    // the module, for its data; runs the cold start
	Capture                 // Done holds the State
	Restore                 // Life; starts an instance from the snapshot, in place of any before it
	Invoke                  // a request; Done holds the response and a Ticket
	Refresh                 // the hook's input; in place of Boot, for a memory file that holds a snapshot
)

// Reports, from the worker, and the node's replies to Fetch, Secret and SQL.
const (
	Done        Kind = iota + 16
	DoneAndWorn      // like Done, and the instance is past its dirty budget
	Failed           // why; the worker then exits
	Faults           // a uint64 base address, with the userfaultfd that watches it
	Fetch            // a uint32 timeout in milliseconds (0 for none), then an outbound request
	Answer           // the reply to Fetch, Secret or SQL
	NoAnswer         // why there is none
	Secret           // a secret's name
	SQL              // a timeout as for Fetch, then a call to a database
)

// Setup holds what stays the same for all of a worker's lives.
type Setup struct {
	Name             string
	Env              map[string]string
	MemoryLimitBytes int64
	DirtyBudgetBytes int64
	MaxMessageBytes  int
	State            State // zero before a cold start
}

// State is all of a snapshot that is neither code nor memory.
type State struct {
	MemoryBytes int64
	Globals     []uint64      // the bits of each mutable global, in order
	Monotonic   time.Duration // the guest's clocks at the capture
	Wall        time.Duration // since 1970
}

// A Life is one stretch of a clone's existence, from the snapshot to rebirth.
// Done holds the uint64 address of its linear memory.
type Life struct {
	Identity string      // as the guest is told it
	Guard    image.Guard // what to map the memory file with
}
