package tuning

import "time"

// Idle functions. journal/decisions/idle-functions.md has the evidence.
const (
	// StaysAwake is how long a function is planned at every step after it was last active. It outlasts the longest period.
	StaysAwake = IdlePeriod + FleetSlack + FleetPeriod
	// FewIdle functions are planned and sent with the active ones. A message is then whole, so a new planner need not ask for one.
	FewIdle = 4
	// IdlePerStep bounds the idle functions in one step, and so what a change to all of them delays the active ones by.
	IdlePerStep = 32
	// IdleTurn is the mean gap between two visits to functions that have not changed, however many there are.
	IdleTurn = 20 * time.Millisecond
	// IdlePause is how long idle functions wait for a silent node or site before they are planned without it.
	IdlePause = 2 * IdlePeriod
	// StandbyTurn is what each function adds to the gap between two searches for standby copies, which weigh them all.
	StandbyTurn = 4 * time.Millisecond
)
