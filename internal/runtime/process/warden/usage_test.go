package warden

import (
	"fmt"
	"os"
	"testing"
)

func TestPagesCountOnceThoughAChildEndsWhileTheyAreRead(t *testing.T) {
	const parent, child, sharedKB = 1000, 1001, 120 << 10
	for _, pids := range [][]int{{parent, child}, {child, parent}} {
		for endsAfter := range 5 { // so many reads
			reads := 0
			got := proportionalBytes(pids, func(pid int, _ string) ([]byte, error) {
				reads++
				share := sharedKB / 2
				if reads > endsAfter && pid == child {
					return nil, os.ErrNotExist
				} else if reads > endsAfter {
					share = sharedKB
				}
				return fmt.Appendf(nil, "\nRssAnon: %d kB\nPss_Anon: %d kB\n", sharedKB, share), nil
			})
			torn := endsAfter > 0 && endsAfter < reads
			if got > sharedKB<<10 || !torn && got != sharedKB<<10 {
				t.Errorf("%v, of which the child ends after %d reads, have %d MB, want %d", pids, endsAfter, got>>20, sharedKB>>10)
			}
		}
	}
}
