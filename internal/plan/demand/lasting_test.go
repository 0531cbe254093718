package demand

import (
	"testing"
	"time"
)

func TestLastingIsTheLowestReadingOfItsSpan(t *testing.T) {
	var l Lasting
	for step, c := range []struct{ reading, want float64 }{
		{9, 0}, {9, 0}, {0, 0}, // a bunch
		{5, 0}, {7, 0}, {6, 0}, {8, 5}, {8, 6}, {8, 6}, {8, 8}, // a rise that lasts
		{2, 2}, // a fall counts at once
	} {
		if got := l.Update(time.Duration(step)*time.Second, c.reading, 3*time.Second); got != c.want {
			t.Errorf("step %d: %v has lasted, want %v", step, got, c.want)
		}
	}
	if len(l.marks) != 1 {
		t.Errorf("%d marks are kept", len(l.marks))
	}
}
