package cores

import (
	"strings"
	"time"

	"github.com/forktree/forktree/internal/sys/procfile"
)

// turnTimes are how long threads have run, and how long they have been ready and had no core.
type turnTimes struct{ ran, waited time.Duration }

// threadTurns adds up those of the process's threads.
func threadTurns() (total turnTimes) {
	tasks, err := procfile.Anywhere.Open("/proc/self/task")
	if err != nil {
		return total
	}
	defer tasks.Close()
	threads, _ := tasks.Names() // any that were listed will do
	for _, thread := range threads {
		text, _ := tasks.Read(thread + "/schedstat") // the thread may have ended
		fields := strings.Fields(text)
		total.ran += time.Duration(number(fields, 0))
		total.waited += time.Duration(number(fields, 1))
	}
	return total
}

// A turnMeter tells whether the machine is crowded. It reads once a calmSpell, and only under a load for which that could matter.
type turnMeter struct {
	read       func() turnTimes
	span, work time.Duration // since it last looked
	last       turnTimes     // zero unless it read then
	verdict    bool
}

func (m *turnMeter) crowded(s sample) bool {
	m.span, m.work = m.span+s.span, m.work+time.Duration(s.load*float64(s.span))
	if m.span < calmSpell {
		return m.verdict
	}
	before := m.last
	if m.last = (turnTimes{}); m.work.Seconds() > m.span.Seconds()*wellUsedInCrowd/2 {
		m.last = m.read()
	}
	m.verdict = before.ran > 0 && m.last.ran > 0 && m.last.waited-before.waited > m.work
	m.span, m.work = 0, 0
	return m.verdict
}
