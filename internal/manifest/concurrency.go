package manifest

import (
	"strconv"
)

const (
	// AutoConcurrency leaves a server's Concurrency to its deploy, which publishes a number in its place.
	AutoConcurrency = -1
	// MostAutoLanes is what that gives a server which can overlap so many requests. More would only wait
	// unseen for its threads or its pool of connections. See journal/decisions/default-concurrency.md.
	MostAutoLanes = 8

	maxConcurrency = 1024
)

// Lanes is the number of requests that an instance takes at once. With AutoConcurrency it is the most that a deploy may find.
func (s Server) Lanes() int {
	if s.Concurrency == AutoConcurrency {
		return MostAutoLanes
	}
	return max(s.Concurrency, 1)
}

// DefaultConcurrency is what a deploy takes if the manifest says none. A Go function's handlers may do without locks, so it is only for servers.
// A revision that was published with none has one lane.
func (f Function) DefaultConcurrency() int {
	if f.Runtime == RuntimeProcess {
		return AutoConcurrency
	}
	return 0
}

// ParseConcurrency takes a count, or "auto".
func ParseConcurrency(text string) (concurrency int, ok bool) {
	if text == "auto" {
		return AutoConcurrency, true
	}
	count, err := strconv.Atoi(text)
	return count, err == nil && count >= 0
}

// A laneCount is a whole number, or "auto".
type laneCount struct{ value *int }

func (f Function) validateConcurrency(require func(ok bool, key, advice string, args ...any)) {
	require(f.Concurrency >= AutoConcurrency && f.Concurrency <= maxConcurrency, "concurrency", "must be from 1 to %d", maxConcurrency)
	require(f.Concurrency != AutoConcurrency || f.Runtime == RuntimeProcess, "concurrency", "auto is only for runtime: %s; give a number", RuntimeProcess)
}
