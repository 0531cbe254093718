package process_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// Instances are counted from outside by the processes that have their image's code.
// A warden's child has all that the warden has until it has become CRIU.
func TestOnlyOneProcessOfACloneEverShowsItsSnapshot(t *testing.T) {
	s := warmUnruly(t, "")
	img := s.whole()
	mark := "memfd:forktree:" + img.Manifest().ID().String()
	holds := func(pid any) bool {
		file, _ := os.Readlink(fmt.Sprintf("/proc/%v/fd/%d", pid, warden.MarkFD))
		return strings.Contains(file, mark)
	}
	maps := func(pid any) bool {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%v/maps", pid))
		return strings.Contains(string(text), mark)
	}
	// A map that was opened before the exec goes on showing the warden's.
	isTwin := func(pid string) bool {
		name, _ := os.ReadFile("/proc/" + pid + "/cmdline")
		return string(name) == warden.Name+"\x00"
	}
	var done atomic.Bool
	var watching sync.WaitGroup
	defer watching.Wait()
	defer done.Store(true)
	watching.Go(func() {
		for !done.Load() {
			for pid := range wardens() {
				for range 200 {
					children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
					for child := range strings.FieldsSeq(string(children)) {
						if holds(child) || maps(child) && isTwin(child) {
							t.Errorf("process %s shows the snapshot, beside its warden %d", child, pid)
							return
						}
					}
				}
			}
		}
	})
	for i := 0; i < 20 && !t.Failed(); i++ {
		in, marked := s.clone(img), 0
		for pid := range wardens() {
			if holds(pid) && maps(pid) {
				marked++
			}
		}
		if marked != 1 {
			t.Errorf("%d wardens show the snapshot of one clone", marked)
		}
		in.Kill()
		<-in.Gone()
	}
}
