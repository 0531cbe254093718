package bench

import (
	"maps"
	"slices"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/lab/host"
	"github.com/forktree/forktree/internal/lab/report"
)

// WorkOf joins a node's fresh status with the kernel's count of its CPU time.
func WorkOf(pid int, status *apiv1.NodeStatusResponse) report.Work {
	work := report.Work{CPUSeconds: host.CPUSeconds(pid), ChunkBytes: chunkBytes(status)}
	for _, f := range status.Functions {
		work.Requests += int64(f.Offered + f.Executed)
	}
	return work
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
