package fleet

// planStays keeps half of the instances serving through a release that has no right or room to spare.
// It chooses in the sites' order, so that the choice stands from round to round.
func (c *census) planStays() {
	if c.outlook.Outgoing == 0 {
		return
	}
	live, serving := 0, 0
	for _, s := range c.counted {
		live += s.Live - s.Unwanted
		serving += s.Ready + s.Elsewhere - s.Replacing // a node ends one at a time
	}
	missing := max(0, live/2-serving)
	for _, s := range c.counted {
		s.plan.Outlook.Stay = min(missing, s.Lone)
		missing -= s.plan.Outlook.Stay
	}
}
