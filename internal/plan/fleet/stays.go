package fleet

// planStays keeps half of the instances serving through a release that has no right or room to spare.
// It chooses in the sites' order, so that the choice stands from round to round.
func (c *census) planStays() {
	if c.outlook.Outgoing == 0 {
		return
	}
	live := 0
	for _, s := range c.counted {
		live += s.Live
	}
	missing := max(0, live/2-(c.outlook.FleetReady-c.outlook.Outgoing))
	for _, s := range c.counted {
		s.plan.Outlook.Stay = min(missing, s.Outgoing)
		missing -= s.plan.Outlook.Stay
	}
}
