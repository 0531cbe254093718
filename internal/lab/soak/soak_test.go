package soak

import (
	"reflect"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
)

func TestASeedReplaysAndAShortRunBeginsALongOne(t *testing.T) {
	short, long := Draw(7, time.Minute, 3000), Draw(7, 30*time.Minute, 3000)
	if !reflect.DeepEqual(short.Events, long.Events[:len(short.Events)]) {
		t.Error("the same seed drew different events")
	}
	if reflect.DeepEqual(short.Events, Draw(8, time.Minute, 3000).Events) {
		t.Error("another seed drew the same events")
	}
}

func TestHalfAnHourHasEverything(t *testing.T) {
	s := Draw(1, 30*time.Minute, 3000)
	kinds, disks, faults := map[kind]bool{}, map[scenario.Disk]bool{}, 0
	for _, e := range s.Events {
		if e.Do.IsFault() {
			kinds[kind{e.Do, e.Target}], disks[e.Disk], faults = true, true, faults+1
			if e.For <= 0 || e.At%Round+e.For > storm+longestFault {
				t.Errorf("%+v outlasts its storm", e)
			}
		}
	}
	var requests float64
	for at := time.Duration(0); at < s.Duration(); at += time.Second {
		requests += s.Functions[0].Traffic.Rate(at) + s.Functions[1].Traffic.Rate(at)
	}
	if len(kinds) != len(everyKind()) || !disks[scenario.DiskEmpty] || !disks[scenario.DiskOld] || !disks[scenario.DiskCorrupt] || faults < 600 || requests < 5.1e6 {
		t.Errorf("%d kinds, disks %v, %d faults, %.0f requests", len(kinds), disks, faults, requests)
	}
}

func TestJudge(t *testing.T) {
	sound := report.Function{Offered: 100, Good: 90}
	for name, c := range map[string]struct {
		report report.Report
		served report.Function
		passes bool
	}{
		"a missed fault":    {report.Report{InvalidBecause: []string{"kill of leader at 3 s hit nothing"}}, sound, true},
		"a broken promise":  {report.Report{Violations: []string{"quota: ..."}}, sound, false},
		"a blind checker":   {report.Report{InvalidBecause: []string{"some instance processes: ..."}}, sound, false},
		"a node that quit":  {report.Report{Notes: []string{"s0-n1 exited by itself; its log ends: ..."}}, sound, false},
		"a wrong answer":    {report.Report{}, report.Function{Offered: 100, Good: 90, WrongInRun: 1}, false},
		"hardly any answer": {report.Report{}, report.Function{Offered: 100, Good: 9}, false},
	} {
		c.report.Functions = map[string]*report.Function{"checkout": &c.served}
		if failures := Judge(&c.report).Failures; (len(failures) == 0) != c.passes {
			t.Errorf("%s: failures are %q", name, failures)
		}
	}
}

func TestSoakThatHardlyRecoversFails(t *testing.T) {
	const rounds, seconds = 10, int(Round / time.Second)
	for recovered, passes := range map[int]bool{1: false, 3: true} {
		f := &report.Function{Offered: 100, Good: 90, Seconds: make([]report.Second, rounds*seconds)}
		for round := recovered; round < rounds; round++ {
			f.Seconds[(round+1)*seconds-1] = report.Second{Offered: 100, Good: 50}
		}
		r := report.Report{Functions: map[string]*report.Function{"checkout": f}}
		r.DurationS = report.Seconds(rounds * Round)
		if result := Judge(&r); result.Recovered != recovered || (len(result.Failures) == 0) != passes {
			t.Errorf("with %d rounds recovered: %+v", recovered, result)
		}
	}
}
