package preflight

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi/hostcall"
	"github.com/forktree/forktree/internal/manifest"
)

// LeastSightings is in how many rounds a place must be seen to be part of a loop.
const LeastSightings = 4

// A track is a place's sightings, one for each timer that was set there.
type track []hostcall.Sighting

func tracksOf(rounds [][]hostcall.Sighting) map[hostcall.Place]track {
	tracks := map[hostcall.Place]track{}
	for _, s := range slices.Concat(rounds...) {
		t := tracks[s.Place]
		// A timer that is years away is seen again in each round.
		if len(t) == 0 || s.Due == 0 || (s.Due-t[len(t)-1].Due).Abs() > time.Second {
			tracks[s.Place] = append(t, s)
		}
	}
	return tracks
}

func (t track) count(wanted func(hostcall.Sighting) bool) (n int) {
	for _, s := range t {
		if wanted(s) {
			n++
		}
	}
	return n
}

// aimsAtTheClock reports whether most timers end on a whole second. The rounds are an
// odd time apart, so those that were given a duration seldom do.
func (t track) aimsAtTheClock() bool {
	const tolerance = 2 * time.Millisecond
	return 2*t.count(func(s hostcall.Sighting) bool {
		return s.Due != 0 && (s.Due-s.Due.Round(time.Second)).Abs() < tolerance
	}) > len(t)
}

// keepsASchedule reports whether the delay depends on the time of day. Jitter varies too,
// but aims at no whole second, and not over hours. A loop that backs off, since a trial's calls
// fail, begins with a short delay and never lowers it.
func (t track) keepsASchedule() bool {
	if t[len(t)-1].Kind == hostcall.Ended {
		return true
	}
	var delays []time.Duration
	for _, s := range t {
		if s.Due != 0 {
			delays = append(delays, s.Delay.Round(100*time.Millisecond))
		}
	}
	if len(delays) < LeastSightings {
		return false
	}
	least, most := slices.Min(delays), slices.Max(delays)
	backsOff := least < 10*time.Minute && slices.IsSorted(delays)
	return t.aimsAtTheClock() && most-least > 2*time.Second || most > 2*time.Hour && least < most/4 && !backsOff
}

// RolesOf says what the places are for that a trial clone came to again and again.
func RolesOf(rounds [][]hostcall.Sighting) map[hostcall.Place]hostcall.Role {
	roles := map[hostcall.Place]hostcall.Role{}
	for place, t := range tracksOf(rounds) {
		switch {
		case len(t) < LeastSightings || t.aimsAtTheClock() || t.keepsASchedule():
		case t[0].Kind == hostcall.Called:
			roles[place] = hostcall.Routine
		case 2*t.count(func(s hostcall.Sighting) bool { return s.Kind == hostcall.Rested }) > len(t):
			roles[place] = hostcall.Interval
		default:
			roles[place] = hostcall.Pause
		}
	}
	return roles
}

// schedulers keep one timer for all their jobs, so a frequent job would hide a daily one.
var schedulers = []string{
	"github.com/robfig/cron", "github.com/go-co-op/gocron", "github.com/jasonlvhit/gocron", "github.com/reugn/go-quartz",
	"github.com/adhocore/gronx", "github.com/mileusna/crontab", "github.com/carlescere/scheduler",
}

// SchedulersIn returns those of which a Go program's table of functions has any.
func SchedulersIn(table []byte) []string {
	return slices.DeleteFunc(slices.Clone(schedulers), func(path string) bool { return !bytes.Contains(table, []byte("\x00"+path)) })
}

// CheckSchedules refuses a function that runs jobs by the time of day.
func CheckSchedules(fn manifest.Function, rounds [][]hostcall.Sighting) error {
	found := map[string]bool{}
	for _, t := range tracksOf(rounds) {
		// The linker writes a dot in the last part of a package's path in this way.
		name := strings.ReplaceAll(t[len(t)-1].Name, "%2e", ".")
		if i := slices.IndexFunc(schedulers, func(path string) bool { return strings.HasPrefix(name, path) }); i >= 0 {
			found[schedulers[i]] = true
		} else if name != hostcall.FrequentJobs && t.keepsASchedule() {
			found[name] = true
		}
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(found)), func(name string) bool { return slices.Contains(fn.RepeatingJobs, name) })
	if len(names) == 0 {
		return nil
	}
	names = names[:min(len(names), mostNamed)]
	return errors.New(strings.Join([]string{
		fmt.Sprintf("%s runs jobs by the time of day.", strings.Join(names, " and ")),
		"A clone starts from the snapshot, and may do so every few thousand requests. From a job's first time on, each such start would run it, whatever the time then is. " +
			"Work out opening hours and the like from time.Now in the handler, reload with a time.Ticker, and run a daily job in a program of its own.",
		"If the jobs may run at any time, in any order and any number of times, put this line in " + manifest.FileName + ":",
		manifestLine("repeating_jobs", fn.RepeatingJobs, names),
	}, "\n"))
}

// CheckUnseenLoops refuses a Go program whose trial clones never came to rest, if it has a scheduler or something to call.
func CheckUnseenLoops(fn manifest.Function, table []byte) error {
	names := SchedulersIn(table)
	if len(names) == 0 {
		names = slices.Concat(fn.AllowHosts, fn.Databases)
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(fn.RepeatingJobs, name) }); len(names) == 0 {
		return nil
	}
	return errors.New(strings.Join([]string{
		"with a day gone by and its calls held back, it crashed or never came to rest. So a daily job could not be seen, which every clone would run again.",
		"Have a loop pause after a call that failed. Use a time.Ticker in place of a scheduler that runs every round that it has missed, as gocron's version 1 does, or a clone of an old snapshot cannot start. " +
			"Make a ready-made module with `forktree build`.",
		"If it has no such scheduler, and no job that must run only once, put this line in " + manifest.FileName + ":",
		manifestLine("repeating_jobs", fn.RepeatingJobs, names),
	}, "\n"))
}
