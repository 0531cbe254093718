package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/forktree/forktree/internal/lab/labnode"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/lab/scenario"
	"github.com/forktree/forktree/internal/sys/poll"
)

// What a run leaves in its output folder beside the report, even if it fails.
const (
	eventsFile  = "events.jsonl"
	logsDir     = "logs"
	profilesDir = "profiles"
)

func (r *run) keepLogs() {
	for _, n := range r.cluster.Nodes {
		log, err := os.ReadFile(n.LogPath())
		if err == nil {
			err = os.WriteFile(filepath.Join(r.Out, logsDir, n.Name+".log"), log, 0o644)
		}
		if err != nil {
			r.console.say("keeping the log of %s: %v", n.Name, err)
		}
	}
}

// keepEvents writes all nodes' events in one order. Those of set-up have negative times.
func (r *run) keepEvents() {
	zero := r.zero
	if zero.IsZero() {
		zero = time.Now()
	}
	var lines bytes.Buffer
	out := json.NewEncoder(&lines)
	for _, e := range r.watcher.history() {
		out.Encode(struct {
			AtS float64 `json:"at_s"`
			report.LoggedEvent
		}{report.Seconds(e.Time.Sub(zero)), e})
	}
	if err := os.WriteFile(filepath.Join(r.Out, eventsFile), lines.Bytes(), 0o644); err != nil {
		r.console.say("keeping the events: %v", err)
	}
}

// profile has every node record its CPU use over r.Profile.
func (r *run) profile(ctx context.Context) {
	if r.Profile == (scenario.Window{}) {
		return
	}
	signal := func(at time.Duration, s syscall.Signal) {
		if r.until(ctx, at) {
			for _, n := range r.upNodes() {
				syscall.Kill(n.PID(), s)
			}
		}
	}
	signal(r.Profile.From, labnode.StartProfile)
	signal(r.Profile.To, labnode.StopProfile)
	const timeToWrite = time.Second
	poll.Sleep(ctx, timeToWrite)
}
