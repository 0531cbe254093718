// Package event describes what a node did, for people and for reports.
package event

import "time"

// A Kind names what happened.
type Kind string

const (
	Placed  Kind = "placed"  // a planner chose a node for an image; Why holds the reasons, Predicted the time until it serves
	Serving Kind = "serving" // the planner has heard that the node has it all; Took counts from Placed, beside Predicted
	Refused Kind = "refused" // a node or a parent turned a decision down; see Reason

	Allotted Kind = "allotted" // a site is short of room: the function needs Wanted and gets Ready; Reason lists the claims

	FetchStarted Kind = "fetch-started" // Mode, Parent
	Connected    Kind = "connected"     // a copy's first parent accepted it: Parent
	FirstByte    Kind = "first-byte"    // its first chunk came: Parent
	WorkingSet   Kind = "working-set"   // so much of it is here that a lazy clone would answer in time: Reason
	FetchDone    Kind = "fetch-done"    // Mode, Parent (which sent the most), Took, Reason (who fed it, and what it waited for)
	Orphaned     Kind = "orphaned"      // Parent died, froze or crawled
	Rescued      Kind = "rescued"       // Parent is the new source; Took counts from the old one's last sign of life
	ImageLost    Kind = "image-lost"    // no holder was reachable; its clones are killed
	Evicted      Kind = "evicted"

	InstanceStarted Kind = "instance-started" // Instance, Mode, Parent
	InstanceReady   Kind = "instance-ready"   // Took
	InstanceGone    Kind = "instance-gone"    // Reason
	InstanceAiling  Kind = "instance-ailing"  // Reason: why it may get no requests, or a successor
	Provisional     Kind = "provisional"      // Reason: the hosts that a replica started without; it is replaced once they are back
	WorkCutOff      Kind = "work-cut-off"     // Reason: what an instance had not finished when it ended

	ScaleOutBegan  Kind = "scale-out-began"  // automatic ones: ScaleOut, Wanted
	ScaleOutReady  Kind = "scale-out-ready"  // Ready, Took
	ScaleOutFailed Kind = "scale-out-failed" // Ready, Took, Reason

	CopyRepaired Kind = "copy-repaired" // a stored copy was rebuilt

	Republished     Kind = "republished"      // a snapshot was too old, or held a former secret: Snapshot is the new one; Reason, Took
	RepublishFailed Kind = "republish-failed" // Reason

	Fenced    Kind = "fenced"     // Node is off, and its rights are in use again; Took
	NotFenced Kind = "not-fenced" // Node strands rights that demand needs; see Reason
)

// The modes of a fork, as events, instances and scale requests name them.
const (
	ModeLocal = "local" // from an image that the node already had
	ModeLazy  = "lazy"  // it starts while the image arrives, and fetches what it touches
	ModeFull  = "full"  // it starts once the image has arrived
	ModeCold  = "cold"  // it is a replica, which starts itself
)

// The modes of a placement that starts no instance: a slow copy ahead of demand, into memory or into the disk cache.
const ModeStandby, ModeCached = "standby", "cached"

// An Event is one thing that happened. Each kind fills only the fields that
// its comment names, beside Function or Snapshot.
type Event struct {
	Seq  uint64    `json:"seq"`  // set by the log; starts again when the node does
	Time time.Time `json:"time"` // set by the log
	Kind Kind      `json:"kind"`

	Function  string        `json:"function,omitempty"`
	Snapshot  string        `json:"snapshot,omitempty"`
	Instance  string        `json:"instance,omitempty"`
	Node      string        `json:"node,omitempty"` // the node it is about, when not the one that logs it
	Parent    string        `json:"parent,omitempty"`
	Mode      string        `json:"mode,omitempty"` // local, lazy, full or cold
	ScaleOut  string        `json:"scale_out,omitempty"`
	Wanted    int           `json:"wanted,omitempty"`
	Ready     int           `json:"ready,omitempty"`
	Took      time.Duration `json:"took_ns,omitempty"`
	Predicted time.Duration `json:"predicted_ns,omitempty"`
	Reason    string        `json:"reason,omitempty"`
	Why       *Why          `json:"why,omitempty"`
}

// Why explains a placement: where, from whom and how.
type Why struct {
	Planner    string   `json:"planner"`
	Need       string   `json:"need"`       // why the site wanted one more holder
	Candidates []Rating `json:"candidates"` // the chosen node first
	Parents    []string `json:"parents"`    // the sources that it asks first
	LazyParent string   `json:"lazy_parent,omitempty"`
	Mode       string   `json:"mode"` // why this mode
}

// A Rating is a node's heat: its Score is the requests that a copy to it is predicted to save.
type Rating struct {
	Node  string  `json:"node"`
	Score float64 `json:"score"`
	Terms []Term  `json:"terms"`
}

// A Term is one figure behind a rating, in the unit that its name gives.
type Term struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}
