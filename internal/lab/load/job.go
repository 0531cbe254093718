// Package load offers a scenario's traffic to real gateways, in
// an open loop, and records what every request got back.
//
// It behaves like a site's load balancer: it avoids a node that refuses
// connections or has been silent for 100 ms, leaves a site whose nodes all do,
// heeds the weights that nodes tell, and never resends a request of which it has written a byte.
// Time counts from when a request was due, so a
// slow system cannot slow the load that judges it.
//
// A buyer who waits for a connection has at most two opening for it, and idle ones
// are closed to make room. So descriptors run short only when half as many buyers
// are unanswered at once, and that then counts as the generator's own lag. Buyers who
// leave their home's site take turns to open connections, and that wait is the buyer's.
//
// A generator shares its machine with the system it measures, so it is one
// thread around epoll, with its own small HTTP/1.1 client. Browsers are in that
// loop too, with the least of TLS and the framer of x/net. Measured runs start it
// as a process with Launch, in a fleet one on each machine with its own share.
// Tests call Run, in their own process.
package load

import (
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

// A Job is one generator's work.
type Job struct {
	Scenario *scenario.Scenario `json:"scenario"`
	Share    scenario.Share     `json:"share"`
	// Gateways maps the scenario's node names to URLs, as in
	// "s0-n0": "http://127.0.0.1:8080". A node that is left out is never used,
	// and its buyers go to the rest of its site.
	Gateways map[string]string `json:"gateways"`
	// Home, if set, takes all of the share's buyers while it is healthy and has its full weight. A
	// generator on a node's own machine names that node, and so spares the
	// network; the other gateways only stand in.
	Home string `json:"home,omitempty"`
	// HeedWeights asks the nodes for their weights, and shares each site's buyers out by those.
	HeedWeights bool `json:"heed_weights,omitempty"`
	// Start is the scenario's second 0. Leave it zero for Launch.
	Start time.Time `json:"start,omitzero"`
	// RecordPath is where every attempt's Record goes; empty for nowhere.
	RecordPath string `json:"record_path,omitempty"`
	// NameBuyers sends each buyer's number, added to FirstBuyer, in the header Buyer.
	NameBuyers bool   `json:"name_buyers,omitempty"`
	FirstBuyer uint64 `json:"first_buyer,omitempty"`
	// Patience is how long a request may stay unanswered once it is sent. It is
	// scenario.Settle if zero.
	Patience time.Duration `json:"patience_ns,omitempty"`
	// Overtime is how long after the traffic's end a request may still be sent. The
	// nodes must run for Patience beyond that. It is Patience if zero.
	Overtime time.Duration `json:"overtime_ns,omitempty"`
	// MaxConnections is what the descriptor limit allows if zero.
	MaxConnections int `json:"max_connections,omitempty"`
	// Enough ends the traffic early when it is closed. Requests that are open
	// still get their answers and their records. It is for Run alone.
	Enough <-chan struct{} `json:"-"`

	ownProcess bool // it is run by Main
}

// Progress is the state of a run, reported four times a second.
type Progress struct {
	At         time.Duration `json:"at_ns"`
	OfferedRPS float64       `json:"offered_rps"` // since the last report
	GoodRPS    float64       `json:"good_rps"`
	Offered    int64         `json:"offered"` // buyers since the start
	Good       int64         `json:"good"`
	Lost       int64         `json:"lost"`
	Waiting    int64         `json:"waiting"`
	Avoided    int           `json:"avoided"` // nodes
}

// A Summary is the result of a job. As JSON it stays under 50 KB for one
// function and up to a minute of traffic, whatever the rate, beside the tally's losses.
type Summary struct {
	Share    scenario.Share `json:"share"`
	Start    time.Time      `json:"start"`
	Tally    *report.Tally  `json:"tally"`
	Attempts int64          `json:"attempts"` // the number of records
	// Errors counts the attempts that got no correct answer, by the
	// platform's code or by what else went wrong.
	Errors          map[string]int64 `json:"errors,omitempty"`
	PeakConnections int              `json:"peak_connections"`
	CPU             time.Duration    `json:"cpu_ns"` // the process's, from the start on
}
