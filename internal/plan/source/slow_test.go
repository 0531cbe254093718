package source

import (
	"slices"
	"testing"
	"time"
)

// mustBeDoneIn lets time pass until the node's fetch has ended.
func (w *world) mustBeDoneIn(t *testing.T, name string, limit time.Duration) {
	t.Helper()
	n, began := w.node(name), w.now
	for n.verdict == "" && w.now < began+time.Minute {
		w.run(TickEvery)
	}
	if n.verdict != Done || w.now-began > limit {
		t.Errorf("%s's fetch ended as %q after %v, and should be done in %v", name, n.verdict, w.now-began, limit)
	}
}

// The holder needs 1.8 s more for the image, and then about 0.6 s for what only b has.
func TestCrawlingPeerDoesNotKeepASourceIdle(t *testing.T) {
	for _, rate := range []float64{100, 30, 10, 3} {
		w := newWorld(10_000)
		w.node("h")
		w.startGroup([]string{"a", "b", "c", "d"}, [][]string{{"h"}, {"h"}, {"h"}, {"h"}}, Config{})
		w.run(200 * time.Millisecond)
		w.node("b").rate = rate
		w.mustBeDoneIn(t, "a", 2700*time.Millisecond)
	}
}

// One source offers everything and sends nothing. The other has nothing for a long while.
func TestSourceThatWasLongWithoutChunksTakesOverSoon(t *testing.T) {
	for late := time.Duration(0); late < OfferEvery; late += time.Millisecond { // its offer comes before or after its chunks
		w := newWorld(1000)
		w.node("stuck").rate, w.node("late").have, w.node("late").rtt = 0, NewSet(w.chunks), 40*time.Millisecond
		w.startGroup([]string{"a"}, [][]string{{"stuck"}, {"late"}}, Config{})
		w.run(15*time.Second + late)
		w.node("late").have = FullSet(w.chunks)
		w.mustBeDoneIn(t, "a", 2500*time.Millisecond)
	}
}

func TestFallbackIsLeftOnceItHasSentWhatItWasAskedFor(t *testing.T) {
	w := newWorld(20_000)
	w.node("fallback").rtt = 40 * time.Millisecond
	w.startGroup([]string{"a"}, [][]string{{"parent", "fallback"}}, Config{})
	w.run(100 * time.Millisecond)
	w.node("parent").state = "frozen"
	w.run(time.Second)
	child := w.node("a")
	var fallback *wire
	for _, c := range child.wires {
		if c.Node == "fallback" {
			fallback = c
		}
	}
	if fallback == nil || len(fallback.down) == 0 {
		t.Fatalf("nothing is on its way from the fallback:\n%s", &w.log)
	}

	w.node("parent").state = "up"
	for end := w.now + 300*time.Millisecond; child.wires[fallback.Conn] != nil; w.run(time.Millisecond) {
		if w.now > end {
			t.Fatal("the fallback is kept, though the parent delivers again")
		}
	}
	wasted := slices.DeleteFunc(slices.Concat(fallback.asks, fallback.down), func(l letter) bool { return l.chunk < 0 || child.have.Has(l.chunk) })
	if len(wasted) > 0 {
		t.Errorf("%d chunks were on their way when the child hung up", len(wasted))
	}
	w.mustBeDoneIn(t, "a", 4*time.Second)
}
