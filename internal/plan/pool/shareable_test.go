package pool

import (
	"testing"
	"time"
)

func TestSharesAreOfTheLanesThatExistWhateverTheWindow(t *testing.T) {
	sizer := Sizer{Deadline: time.Second}
	for window, want := range map[int]int{0: 2, 1: 1, 2: 2, 4: 2} {
		if got := sizer.Shareable(State{Ready: 2, Limit: 2, Window: window}, 0); got != want {
			t.Errorf("two instances of one lane, with a window of %d, share %d lanes; want %d", window, got, want)
		}
	}
}
