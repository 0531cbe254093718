package quota

import (
	"maps"
	"slices"
)

// An order to give rests on a report, and may arrive after an earlier order for
// the same rights has been carried out. That is harmless for unused rights. An
// order that can take them from running instances also says how many to retain,
// so that doing it twice takes no more than doing it once.

// Left is what an account of held rights has after the moves from it.
func Left(name string, held int, moves []Move) int {
	for _, m := range moves {
		if m.From == name {
			held -= m.Count
		}
	}
	return held
}

// Retaining cuts moves down, so that retain of the held rights stay.
func Retaining(moves []Move, held, retain int) []Move {
	if retain == 0 {
		return moves
	}
	var cut []Move
	for _, m := range moves {
		if m.Count = min(m.Count, held-retain); m.Count > 0 {
			cut, held = append(cut, m), held-m.Count
		}
	}
	return cut
}

// RetainingGift is Retaining for one node's gift.
func RetainingGift(to map[string]int, held, retain int) map[string]int {
	if retain == 0 {
		return to
	}
	var moves []Move
	for _, name := range slices.Sorted(maps.Keys(to)) {
		moves = append(moves, Move{To: name, Count: to[name]})
	}
	cut := map[string]int{}
	for _, m := range Retaining(moves, held, retain) {
		cut[m.To] = m.Count
	}
	return cut
}
