// Package tuning holds the planners' constants, each with its reason.
// journal/prediction.md has the runs that the figures come from.
package tuning

import "time"

// Measuring a node's speed.
const (
	// SpeedSamples is how many speed tests, each with another peer, make an estimate.
	// A test shows the slower of two links, so the best one counts. With a third of
	// the links slow, four slow peers in a row are a chance of about 1%.
	SpeedSamples = 4
	// The gap between tests doubles from the first to the second. At its longest, a
	// test of 5 MB costs a node under 1 Mbit/s.
	MinTestGap, MaxTestGap = 500 * time.Millisecond, time.Minute
	// ProgressSmoothing is the time constant of a running copy's measured rate.
	ProgressSmoothing = 300 * time.Millisecond

	// DefaultLink, in bytes a second, and DefaultCopyCPU, in core-seconds a byte, stand in
	// until some node of the site has measured. Rented four-core machines gave 3 to 5 Gbit/s,
	// and took 4.4 ms of the node's own CPU for each megabyte, and as much again in the kernel.
	DefaultLink, DefaultCopyCPU = 5e8, 6e-9
)

// Placing copies.
const (
	// Horizon is how far ahead saved requests are counted: the length of a spike.
	Horizon = 10 * time.Second
	// MaxLookahead bounds the forecast, which further out is mostly a guess.
	MaxLookahead = 3 * time.Second
	// LookaheadMargin is added to a copy's predicted time, for the planners' own delays.
	LookaheadMargin = 250 * time.Millisecond
	// TargetFill is the share of its holders' room that a site plans to use. The rest
	// is for local forks, which need no planner.
	TargetFill = 0.7
	// Jitter is the share by which predicted times are shaken before they are compared,
	// so that planners with the same old reports do not all choose the same node.
	Jitter = 0.1
	// SlowStartRounds is the round trips that a new connection takes to fill a long path.
	SlowStartRounds = 10
)
