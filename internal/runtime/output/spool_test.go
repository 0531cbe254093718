package output

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestSpoolKeepsTheOrderAndCountsWhatDoesNotFit(t *testing.T) {
	const lines = 2 * maxSpooled / 1024
	r, w := io.Pipe()
	lost := 0
	spool := NewSpool(w, func(n int) { lost = n; w.Close() })
	for i := range lines {
		fmt.Fprintf(spool, "%-1023d\n", i)
	}
	kept := 0
	for in := bufio.NewScanner(r); in.Scan(); kept++ {
		if got := strings.TrimSpace(in.Text()); got != fmt.Sprint(kept) {
			t.Fatalf("line %d is %q", kept, got)
		}
	}
	if kept*1024 < maxSpooled || kept+lost != lines {
		t.Errorf("of %d lines, %d were kept and %d counted as lost", lines, kept, lost)
	}
}
