package plan

import "time"

// Openings are a site's automatic scale-outs, as its planner tells a witness in another
// site. The witness reports those whose result nobody else is left to report.
type Openings struct {
	// Planner tells the sender's spells as a planner apart. Within one, a scale-out
	// that is no longer Open has been given its result.
	Planner time.Duration
	Open    map[string]ScaleOut `cbor:",omitempty"` // by function
	// Ended are each function's last, which an earlier planner may have begun.
	Ended []string `cbor:",omitempty"`
}
