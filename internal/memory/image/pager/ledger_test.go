package pager

import (
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func pages(start, end uint64) (uint64, uint64) { return start * pageSize, end * pageSize }

func newLedger() *ledger { return &ledger{extents: Extents{{End: 100 * pageSize}}} }

func TestLedgerIsTheSameInEveryOrderOfEvents(t *testing.T) {
	type event struct{ Kind, From, To, Count uint64 }
	place := rapid.Uint64Range(0, 100)
	rapid.Check(t, func(t *rapid.T) {
		events := rapid.SliceOf(rapid.Custom(func(t *rapid.T) event {
			return event{place.Draw(t, "kind") % 3, place.Draw(t, "from"), place.Draw(t, "to"), 1 + place.Draw(t, "count")%20}
		})).Draw(t, "events")
		after := func(events []event) Extents {
			l := newLedger()
			for _, e := range events {
				switch start, end := pages(e.From, e.From+e.Count); e.Kind {
				case 0:
					l.remove(start, end, undated)
				case 1:
					l.unmap(start, end)
				default:
					l.remap(start, e.To*pageSize, end-start, 2*(end-start), 0)
				}
			}
			return l.extents
		}
		if one, other := after(events), after(rapid.Permutation(events).Draw(t, "order")); !slices.Equal(one, other) {
			t.Fatalf("%v in one order, and %v in another", one, other)
		}
	})
}

func (l *ledger) free(start, end uint64, when period) { l.remove(start*pageSize, end*pageSize, when) }

func expectChild(t *testing.T, child ledger, lowest, highest int, want map[uint64]string) {
	t.Helper()
	child.inherit(lowest, highest)
	for page, want := range want {
		if got := holds(child.extents, page); got != want {
			t.Errorf("with %d to %d marks page %d is %s, want %s", lowest, highest, page, got, want)
		}
	}
}

func TestChildIsUnsureOnlyOfWhatWasFreedAroundItsFork(t *testing.T) {
	l := newLedger()
	l.free(10, 20, undated)
	l.settle(nil)
	l.free(30, 40, undated)
	child := l.fork()
	l.free(50, 60, undated)
	expectChild(t, child, 0, 0, map[uint64]string{5: "snapshot", 15: "zeros", 35: "unsure", 55: "snapshot"})
}

func TestChildsMarksSayWhatWasFreedBeforeItsFork(t *testing.T) {
	l := newLedger()
	l.marks = 2
	l.free(10, 20, period{1, 1})
	l.free(30, 40, period{2, 2})
	l.free(10, 20, period{2, 3})
	if l.wantsMark() {
		t.Error("a removal of nothing gets a mark")
	}
	l.free(50, 60, period{2, 3})
	if !l.wantsMark() {
		t.Error("the second removal of a batch gets no mark")
	}
	expectChild(t, l.fork(), 1, 1, map[uint64]string{5: "snapshot", 15: "zeros", 35: "snapshot", 55: "snapshot"})
	expectChild(t, l.fork(), 2, 2, map[uint64]string{5: "snapshot", 15: "zeros", 35: "zeros", 55: "unsure"})
	expectChild(t, l.fork(), 3, 3, map[uint64]string{5: "snapshot", 15: "zeros", 35: "zeros", 55: "zeros"})
	expectChild(t, l.fork(), 1, 3, map[uint64]string{5: "snapshot", 15: "zeros", 35: "unsure", 55: "unsure"})
}

func TestChildDoubtsAnUnmapOnlyWhereAnotherMappingMayLie(t *testing.T) {
	l := newLedger()
	l.contested = l.extents.Within(pages(30, 40))
	for _, start := range []uint64{10, 30, 50} {
		l.unmap(pages(start, start+10))
	}
	l.land(50*pageSize, 60*pageSize, 60*pageSize)
	expectChild(t, l.fork(), 0, 0, map[uint64]string{15: "snapshot", 35: "unsure", 55: "unsure"})
}

func TestMarksLieBetweenTheCountsThatAreRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		step := rapid.IntRange(0, 2*markCodes)
		least := step.Draw(t, "settled")
		marks := least + step.Draw(t, "before the fork")
		most := marks + step.Draw(t, "after it")
		lowest, highest := countsWith(codeOf(marks), least, most)
		if lowest != least+(marks-least)%markCodes || highest != most-(most-marks)%markCodes {
			t.Fatalf("%d marks, of %d to %d, are read as %d to %d", marks, least, most, lowest, highest)
		}
	})
	for marks := range 2 * markCodes {
		if changed := bits.OnesCount(codeOf(marks) ^ codeOf(marks+1)); changed != 1 {
			t.Fatalf("mark %d changes %d pages, which a fork could come between", marks+1, changed)
		}
	}
}

func TestUnmapCountsOnlyOnceItIsConfirmed(t *testing.T) {
	l := newLedger()
	l.unmap(pages(0, 60)) // it fails
	l.unmap(pages(10, 20))
	l.unmap(pages(30, 35))
	l.land(30*pageSize, 35*pageSize, 40*pageSize)
	l.settle(func(page uint64, _ bool) (bool, error) { return page/pageSize/10 != 1, nil })
	for page, want := range map[uint64]string{5: "snapshot", 15: "zeros", 25: "snapshot", 32: "zeros", 37: "unsure", 45: "snapshot"} {
		if got := holds(l.extents, page); got != want {
			t.Errorf("page %d is %s, want %s", page, got, want)
		}
	}
}

func holds(extents Extents, page uint64) string {
	if run, gap := extents.around(page*pageSize, chunkSize); gap {
		return "zeros"
	} else if run.unsure {
		return "unsure"
	}
	return "snapshot"
}

func TestPageInTheWayOfASharedMappingIsJudgedByItsWitness(t *testing.T) {
	attempts := map[uint32]attempt{1: {from: 0, witness: 10 * pageSize, end: 30 * pageSize}}
	l := newLedger()
	check := func(when string, want map[uint64]proof) {
		for page, proof := range want {
			if got := l.proofFor(page*pageSize, attempts); got != proof {
				t.Errorf("%s: page %d has proof %d, want %d", when, page, got, proof)
			}
		}
	}
	check("while it stands", map[uint64]proof{10: byPresence, 20: byKind, 30: byKind})
	l.unmap(pages(10, 15))
	check("once it may have gone", map[uint64]proof{10: byPresence, 20: noProof, 30: byKind})
	l.free(10, 15, undated)
	check("once it has gone", map[uint64]proof{5: byKind, 20: noProof, 30: byKind})
}
