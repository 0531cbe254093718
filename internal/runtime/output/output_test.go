package output

import (
	"fmt"
	"testing"
)

func TestReaderIsToldWhatItMissed(t *testing.T) {
	var log Log
	log.Add("quiet", "a", "only")
	for i := range 2*linesKept + 5 {
		log.Add("noisy", "b", fmt.Sprint(i))
	}
	if lines, missed := log.After("quiet", 0, 10); len(lines) != 1 || missed != 0 {
		t.Errorf("the quiet function has %v, and %d missed", lines, missed)
	}
	lines, missed := log.After("noisy", 0, 1<<20)
	if len(lines) != linesKept || missed != linesKept+5 || lines[0].Text != fmt.Sprint(missed) {
		t.Fatalf("got %d lines from %v, and %d missed", len(lines), lines[0], missed)
	}
	place := lines[len(lines)-1].Seq
	log.Forget("noisy")
	log.Add("noisy", "c", "again")
	if lines, missed := log.After("noisy", place, 10); len(lines) != 1 || missed != 0 {
		t.Errorf("after coming back it has %v, and %d missed", lines, missed)
	}
	for i := range 2 * functionsKept {
		log.Add(fmt.Sprint(i), "d", "line")
	}
	if len(log.rings) != functionsKept {
		t.Errorf("%d functions are kept", len(log.rings))
	}
}
