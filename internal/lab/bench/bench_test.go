package bench

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/lab/policy"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/telemetry/event"
)

func TestEveryEvent(t *testing.T) {
	o := options(t, "every-event", policy.Default)
	o.Profile = scenario.Window{From: 2 * time.Second, To: 3 * time.Second}
	result := mustRun(t, o)
	requireSound(t, result)
	if len(result.Events) != len(o.Scenario.Events) || len(result.ScaleOuts) != 1 {
		t.Errorf("%d of %d events and %d scale-outs are reported", len(result.Events), len(o.Scenario.Events), len(result.ScaleOuts))
	}
	if f := result.Functions["checkout"]; f.Good == 0 || f.PeakInstances < 2 || result.Host.CPUSeconds["instances"] <= 0 {
		t.Errorf("%d good answers from %d instances, with CPU seconds %v", f.Good, f.PeakInstances, result.Host.CPUSeconds)
	}
	if _, err := report.Read(filepath.Join(o.Out, "report.json")); err != nil {
		t.Error(err)
	}
	for _, name := range []string{"report.html", eventsFile, "logs/s1-n2.log", "profiles/s1-n2.prof"} {
		if info, err := os.Stat(filepath.Join(o.Out, name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty", name)
		}
	}
}

func TestPublisherReturnsWithSpoiltDisk(t *testing.T) {
	t.Parallel()
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskOld, scenario.DiskCorrupt} {
		t.Run(string(disk), func(t *testing.T) {
			o := options(t, "disk", policy.Default)
			o.Scenario.Events[0].Disk = disk
			requireSound(t, mustRun(t, o))
			if events, _ := os.ReadFile(filepath.Join(o.Out, eventsFile)); !strings.Contains(string(events), `"copy-repaired"`) {
				t.Error("no stored copy had to be rebuilt")
			}
		})
	}
}

func TestFaultThatHitsNothingInvalidatesTheRun(t *testing.T) {
	o := options(t, "disk", policy.Default)
	pause := scenario.Event{At: time.Second, Do: scenario.Pause, Target: scenario.Publisher, Count: 2, For: 200 * time.Millisecond}
	o.Scenario.Events = []scenario.Event{pause, pause}
	result := mustRun(t, o)
	if result.Err() == nil || !strings.Contains(strings.Join(result.InvalidBecause, "\n"), "hit nothing") {
		t.Errorf("invalid because of %q", result.InvalidBecause)
	}
}

func TestEveryPolicy(t *testing.T) {
	t.Parallel()
	for _, p := range policy.All() {
		t.Run(p.Name, func(t *testing.T) {
			o := options(t, "spike", p.Name)
			result := mustRun(t, o)
			requireSound(t, result)
			if p.Cold {
				requireColdStarts(t, o)
			}
			f := result.Functions["checkout"]
			if f.PeakInstances <= 2 {
				t.Errorf("it never had more than %d instances", f.PeakInstances)
			}
			if want := map[bool]int{true: 4, false: 2}[p.Staged]; f.StagedImages != want && !(p.Scheduled && f.StagedImages > want) {
				t.Errorf("%d images were staged, not %d", f.StagedImages, want)
			}
			if clones := f.Forks.Local + f.Forks.Lazy + f.Forks.Full; p.Replicas != (f.Forks.Cold > 0) || p.Replicas == (clones > 0) {
				t.Errorf("its instances were %+v", f.Forks)
			}
			if fullOnly := p.Name == "star" || p.Name == "full-only" || p.Doubling; fullOnly && f.Forks.Lazy > 0 {
				t.Errorf("it made %d lazy forks", f.Forks.Lazy)
			}
		})
	}
}

// requireColdStarts checks that some instance became ready under load, and none early.
func requireColdStarts(t *testing.T, o Options) {
	t.Helper()
	lines, err := os.ReadFile(filepath.Join(o.Out, eventsFile))
	if err != nil {
		t.Fatal(err)
	}
	seen := 0
	for line := range bytes.Lines(lines) {
		var e struct {
			AtS float64 `json:"at_s"`
			event.Event
		}
		if err := json.Unmarshal(line, &e); err != nil {
			t.Fatal(err)
		}
		if e.Kind != event.InstanceReady || e.AtS <= 0 {
			continue
		}
		if seen++; e.Took < o.Scenario.Functions[0].ColdStart {
			t.Errorf("%s was ready after %v", e.Instance, e.Took)
		}
	}
	if seen == 0 {
		t.Error("no instance became ready under load, so no cold start was checked")
	}
}

func TestNothingOutlivesTheHarness(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			o, temp := options(t, "spike", policy.Default), t.TempDir()
			harness := exec.Command(o.Binary, "bench", filepath.Join("testdata", "spike.yaml"), "--out", o.Out)
			mark := "TMPDIR=" + temp // every process of the run inherits it
			harness.Env = append(os.Environ(), mark)
			progress, err := harness.StderrPipe()
			if err != nil {
				t.Fatal(err)
			}
			if err := harness.Start(); err != nil {
				t.Fatal(err)
			}
			for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "offered"); {
			}
			if processesWith(mark) < 5 {
				t.Error("the run's processes cannot be seen")
			}
			harness.Process.Signal(signal)
			if harness.Wait() == nil {
				t.Error("the harness exited as if it had finished")
			}
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
				files, _ := os.ReadDir(temp)
				if processes := processesWith(mark); processes+len(files) == 0 {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("%d processes and %v are left", processes, files)
				}
			}
		})
	}
}

func processesWith(variable string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range paths {
		if environment, _ := os.ReadFile(path); strings.Contains(string(environment), variable+"\x00") {
			count++
		}
	}
	return count
}
