package bench

import (
	"maps"
	"runtime"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/report"
	"github.com/forktree/forktree/internal/telemetry/score"
)

// WorkOf joins a node's fresh status with the kernel's count of its CPU time.
func WorkOf(pid int, status *apiv1.NodeStatusResponse) report.Work {
	work := report.Work{CPUSeconds: host.CPUSeconds(pid), ChunkBytes: chunkBytes(status)}
	for _, f := range status.Functions {
		work.Requests += int64(f.Offered + f.Executed)
	}
	return work
}

// NodeWork reads a node's counters. They run from its start; see WorkBetween.
func NodeWork(pid int, status *apiv1.NodeStatusResponse, cpu host.CPUReading) report.NodeWork {
	w := report.NodeWork{CPUSeconds: cpu.GroupSeconds(pid), QueuedSeconds: host.QueuedSeconds(pid), Roles: Roles(status)}
	for _, f := range status.GetFunctions() {
		w.Entered, w.Forwarded, w.Executed = w.Entered+float64(f.Offered), w.Forwarded+float64(f.Spilled), w.Executed+float64(f.Executed)
	}
	return w
}

// Roles names a node's parts in the control plane.
func Roles(status *apiv1.NodeStatusResponse) (roles []string) {
	if status.GetLeadsPlanners() {
		roles = append(roles, "lead planner")
	} else if status != nil && status.Planner == status.Name {
		roles = append(roles, "planner")
	}
	if status.GetLeadsEtcd() {
		roles = append(roles, "etcd leader")
	}
	return roles
}

// WorkBetween is what a node did between two readings, in which its cores were used so. It is too little if the node died.
func WorkBetween(first, last report.NodeWork, cores host.CPUUse) report.NodeWork {
	return report.NodeWork{
		Roles:   first.Roles,
		Entered: max(0, last.Entered-first.Entered), Forwarded: max(0, last.Forwarded-first.Forwarded), Executed: max(0, last.Executed-first.Executed),
		CPUSeconds: max(0, last.CPUSeconds-first.CPUSeconds), QueuedSeconds: max(0, last.QueuedSeconds-first.QueuedSeconds),
		Cores: float64(runtime.NumCPU()), WithheldPct: 100 * score.Ratio(cores.Withheld, cores.All()),
	}
}

func chunkBytes(status *apiv1.NodeStatusResponse) (total int64) {
	for _, t := range status.GetDepot().GetTraffic() {
		total += t.SentBytes + t.ReceivedBytes
	}
	return total
}

// Change names something that differs between two answers of a node, and would
// not in a fleet at rest. It sees a copy that began and ended between them.
func Change(before, after *apiv1.NodeStatusResponse) string {
	sameRights := func(a, b *apiv1.FunctionState) bool { return a.Rights == b.Rights }
	sameSnapshot := func(a, b *apiv1.Image) bool { return a.Snapshot == b.Snapshot }
	switch {
	case before == nil || !maps.EqualFunc(before.Functions, after.Functions, sameRights):
		return "rights were moving"
	case chunkBytes(before) != chunkBytes(after) || !slices.EqualFunc(before.Images, after.Images, sameSnapshot):
		return "images were moving"
	}
	return ""
}

// Unfinished names something that a node still has to do before it is at rest.
func Unfinished(status *apiv1.NodeStatusResponse) string {
	switch {
	case slices.ContainsFunc(status.Images, func(image *apiv1.Image) bool { return !image.Whole }):
		return status.Name + " was waiting for an image"
	case status.Caching != "":
		return status.Name + " was caching an image"
	case status.ReserveMissingBytes > 0:
		return status.Name + " was touching its reserve of memory"
	}
	return ""
}
