package plan

import (
	"fmt"
	"time"
)

// unmetPatience outlasts the moving of images, rights and room.
const unmetPatience = 25 * time.Second

// An Unmet is a claim that the fleet has long been short of. The zero value is none.
type Unmet struct {
	Text      string // follows the function's name
	Instances int    // that it asks for, or 0 if it asks for images
}

// Claims follows how long a function's have gone unmet. Its zero value is ready to use.
type Claims struct {
	shortSince map[string]time.Duration
}

// Check returns the strongest claim that has been unmet for longer than any ordinary scale-out takes.
func (c *Claims) Check(now time.Duration, fn *Function, hold Hold, o Outlook, startTime time.Duration) (unmet Unmet) {
	lasts := func(claim string, short bool) bool {
		if !short {
			delete(c.shortSince, claim)
			return false
		}
		if c.shortSince == nil {
			c.shortSince = map[string]time.Duration{}
		}
		if _, known := c.shortSince[claim]; !known {
			c.shortSince[claim] = now
		}
		return unmet == Unmet{} && now > c.shortSince[claim]+unmetPatience+2*startTime
	}
	for _, claim := range []struct {
		name        string
		wanted, has int
	}{
		{"its min or its schedule asks for", min(fn.Min, fn.Quota), o.Lasting},
		{"a scale request holds", min(hold.Instances, fn.Quota), o.FleetReady + o.Uneven},
		{"its requests need", min(o.Busy, fn.Quota), o.Running()},
	} {
		if lasts(claim.name, claim.has < claim.wanted) {
			unmet = Unmet{fmt.Sprintf("has only %d ready of the %d instances that %s", claim.has, claim.wanted, claim.name), claim.wanted}
		}
	}
	if lasts("every_site", fn.EverySite && o.Bare > 0) {
		unmet.Text = fmt.Sprintf("has no image in %d of the sites, though it asks for every_site", o.Bare)
	}
	return unmet
}
