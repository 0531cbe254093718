package source

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

// intakeOf is a feed's Intake for so many chunks a second.
func intakeOf(chunks float64) float64 { return chunks * testChunkBytes }

// The holder alone would need ten seconds, and is too quick to count as crawling.
func TestGroupBehindASlowHolderTurnsToSpares(t *testing.T) {
	w := newWorld(10_000)
	w.node("h").rate = 1000
	w.node("dead").state = "dead"
	w.node("idle").have = NewSet(w.chunks)
	w.node("far").rtt = 40 * time.Millisecond
	feed := Feed{Intake: intakeOf(5000), Spares: []string{"dead", "idle", "far"}}
	w.startGroup([]string{"a", "b"}, [][]string{{"h"}, {"h"}}, Config{Feed: feed})
	w.mustBeDoneIn(t, "a", 3*time.Second)
	if log := w.log.String(); strings.Contains(log, string(Orphaned)) {
		t.Errorf("a spare that failed was missed:\n%s", log)
	}
}

func TestNodeThatGetsAllItCanTakeDialsNobodyElse(t *testing.T) {
	w := newWorld(2000)
	w.node("h").rate = 400 // which would otherwise count as crawling
	w.node("far")
	w.startGroup([]string{"a"}, [][]string{{"h"}}, Config{Feed: Feed{Intake: intakeOf(400), Spares: []string{"far"}}, Holders: func() []string { return []string{"far"} }})
	w.mustBeDoneIn(t, "a", 5100*time.Millisecond)
	if dials := w.node("a").probes; dials > 0 {
		t.Errorf("it dialled %d more", dials)
	}
}

// A speed test with a slow peer says little of the node itself.
func TestFetchLearnsItsIntakeFromItself(t *testing.T) {
	w := newWorld(10_000)
	w.node("far")
	w.node("h")
	w.startGroup([]string{"a"}, [][]string{{"h"}}, Config{Feed: Feed{Intake: intakeOf(500), Spares: []string{"far"}}})
	w.run(500 * time.Millisecond)
	w.node("h").rate = 1000
	w.mustBeDoneIn(t, "a", 2*time.Second)
}

// b takes in its half as fast as a does, and would need four seconds to pass it on.
func TestPeerThatIsSlowToSendIsPassed(t *testing.T) {
	w := newWorld(10_000)
	w.node("b").rate = 1250
	w.node("ha").rate, w.node("hb").rate = 4000, 4000
	w.startGroup([]string{"a", "b"}, [][]string{{"ha"}, {"hb"}}, Config{Feed: Feed{Intake: intakeOf(5000)}})
	w.mustBeDoneIn(t, "a", 2300*time.Millisecond)
}

// Each holder alone would need four seconds.
func TestHoldersThatBeginApartAddUp(t *testing.T) {
	w := newWorld(10_000)
	w.node("ha").rate, w.node("hb").rate = 2500, 2500
	w.startGroup([]string{"a"}, [][]string{{"ha"}}, Config{Feed: Feed{Intake: intakeOf(5000), Spares: []string{"b"}}})
	w.startGroup([]string{"b"}, [][]string{{"hb"}}, Config{Feed: Feed{Intake: intakeOf(5000), Spares: []string{"a"}, Starts: []int{128}}})
	w.mustBeDoneIn(t, "a", 2300*time.Millisecond)
	if account := w.node("a").machine.Account(); !regexp.MustCompile(`from (ha|b) 5[0-4]%, (ha|b) (4[5-9]|50)%`).MatchString(account) {
		t.Errorf("about half should have come from each: %s", account)
	}
}

func TestQuickCopyDialsNoSpareWhileItsPathFills(t *testing.T) {
	w := newWorld(1500)
	h := w.node("h")
	h.rtt, h.ramp = 40*time.Millisecond, true
	w.node("far")
	w.startGroup([]string{"a"}, [][]string{{"h"}}, Config{Feed: Feed{Intake: intakeOf(5000), Spares: []string{"far"}}})
	w.mustBeDoneIn(t, "a", time.Second)
	if dials := w.node("a").probes; dials > 0 {
		t.Errorf("it dialled %d more", dials)
	}
}
