package allot

// An Allotment is a planner's word on one function's part of a node. With the zero value, the function takes what is free.
type Allotment struct {
	Room   int  `cbor:",omitempty"` // is kept from other functions as it falls free
	Capped bool `cbor:",omitempty"` // instances beyond Room and Extra are to end
	Extra  int  `cbor:",omitempty"`
	// MayTake says that its image is worth having on a full node, as when others would be made to leave it room.
	MayTake bool `cbor:",omitempty"`
	// Outranked says that a higher priority or a minimum needs the room beyond the cap.
	Outranked bool `cbor:",omitempty"`
	// Lent says that the cap holds even against a minimum.
	Lent bool `cbor:",omitempty"`
	// CallersDrain says that a draining node of the site has an instance that may need the function to finish its work.
	CallersDrain bool `cbor:",omitempty"`
}

// Limit lowers a number of instances to what the allotment permits.
func (a Allotment) Limit(instances int) int {
	if a.Capped {
		return min(instances, a.Room+a.Extra)
	}
	return instances
}

// Why an instance ends when its function is to run fewer.
const NotNeeded, GaveWay = "no longer needed", "its room went to another function"

// WhyEnd is the reason to give for ending one of so many ready instances.
func (a Allotment) WhyEnd(ready int) string {
	if a.Limit(ready) < ready {
		return GaveWay
	}
	return NotNeeded
}

// A Share is what one function has of a node's room.
type Share struct {
	Allotment
	Instances int
}

// Plus returns the share with more instances, or fewer.
func (s Share) Plus(instances int) Share { return Share{s.Allotment, s.Instances + instances} }

func (s Share) unused() int { return max(0, s.Room-s.Instances) }

// Room is a node's own count, which alone grants an instance its place. No allotment can make it grant more than it has.
type Room struct {
	Free     int
	reserved int // allotted and unused; more than Free while instances are making way
}

// For is how many more instances the function with that share may start now.
func (r Room) For(s Share) int {
	return min(r.Free, s.unused()+max(0, r.Free-r.reserved))
}

// Most is how many it may have in all.
func (r Room) Most(s Share) int { return s.Limit(s.Instances + r.For(s)) }

// Grants reports whether a function's share may change so.
func (r Room) Grants(before, after Share) bool {
	return after.Instances-before.Instances <= r.For(before)
}

// After returns the room once a function's share has changed.
func (r Room) After(before, after Share) Room {
	return Room{r.Free + before.Instances - after.Instances, r.reserved + after.unused() - before.unused()}
}
