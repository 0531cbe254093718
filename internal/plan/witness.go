package plan

import "time"

// Openings are a site's automatic scale-outs, as its planner tells witnesses in other
// sites. They report those whose result nobody else is left to report.
type Openings struct {
	// Planner tells the sender's spells as a planner apart. Within one, a scale-out
	// that is no longer Open has been given its result.
	Planner time.Duration
	Open    map[string]ScaleOut `cbor:",omitempty"` // by function
	// Ended are each function's last, which an earlier planner may have begun.
	Ended []string `cbor:",omitempty"`
	// Witnesses report in this order, each only if those before it have not.
	Witnesses []string `cbor:",omitempty"`
	// Hearsay marks one witness's word to another, which has only Ended.
	Hearsay bool `cbor:",omitempty"`
}
