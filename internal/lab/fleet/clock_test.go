package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/check"
)

// clockPair returns a machine, and a timekeeper whose clock is ahead of it.
func clockPair(t *testing.T, ahead time.Duration) (other, keeper *machine) {
	s, _ := quietRun(t)
	layout := Layout{Nodes: s.Fleet.Nodes()[:2], Port: 7700}
	layout.Hosts = []string{"127.0.0.1", fmt.Sprintf("127.%d.%d.9", 192+rand.IntN(32), rand.IntN(256))}
	log := slog.New(slog.NewTextHandler(t.Output(), nil))
	other = &machine{Options: Options{Layout: layout, Node: 0, Log: log}, clock: fleetClock{born: time.Now()}}
	keeper = &machine{Options: Options{Layout: layout, Node: 1, Log: log}, clock: fleetClock{born: time.Now(), offset: ahead}}
	return other, keeper
}

// A machine whose clock is off kills its node, and another sees a connection break.
func TestRecordsAreComparedOnTheFleetsClock(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		victim, keeper := clockPair(t, ahead)
		if err := keeper.serveFleetClock(t.Context()); err != nil {
			t.Fatal(err)
		}
		victim.readFleetClock(t.Context())
		if got := victim.summary; got.ClockError != "" || (victim.clock.offset-ahead).Abs() > time.Minute {
			t.Fatalf("measured %v (%s), want %v", victim.clock.offset, got.ClockError, ahead)
		}
		killed := time.Now()
		for after, excused := range map[time.Duration]bool{time.Minute: true, -time.Minute: false} {
			s, summaries := quietRun(t)
			record := check.History{Faults: []check.Fault{{Kind: check.Kill, Nodes: []string{"s0-n0"}, Began: killed}}}
			victim.steadyHistory(&record)
			broke := keeper.steady(killed.Add(after))
			summaries[0].History.Faults = record.Faults
			summaries[0].History.Ended = broke.Add(time.Hour)
			summaries[1].History.Unanswered = []check.Unanswered{{Node: "s0-n0", Outcome: check.Broken, Requests: 1, Sent: broke, Ended: broke}}
			result, err := Merge(s, summaries, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			if blamed := strings.Contains(fmt.Sprint(result.Violations), "no kill or pause"); blamed == excused {
				t.Errorf("%v ahead, broken %v after the kill: %q", ahead, after, result.Violations)
			}
		}
	}
}

func TestAClockThatCannotBeReadIsRecorded(t *testing.T) {
	m, _ := clockPair(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if m.readFleetClock(ctx); m.summary.ClockError == "" {
		t.Error("nobody served the time, and yet there is no error")
	}
}
