package goruntime

import (
	"time"
	_ "unsafe" // for go:linkname
)

// WatchSpan mirrors a variable that forktree's build adds to package time. Unless it
// is nil, time.Until and Time.Sub call it with their result.
//
//go:linkname WatchSpan time.watchSpan
var WatchSpan func(end time.Time, span time.Duration)

// WatchUnix is the same for Time.Unix and Time.UnixMilli.
//
//go:linkname WatchUnix time.watchUnix
var WatchUnix func()

// WatchClock is the same for time.Now and Since, and for Time.After, Before, Compare, IsZero and UnixNano.
//
//go:linkname WatchClock time.watchClock
var WatchClock func()

// OnlyFrequent says, by import path, whether all the jobs that a cron library has been given are frequent ones.
//
//go:linkname OnlyFrequent time.onlyFrequent
var OnlyFrequent map[string]bool
