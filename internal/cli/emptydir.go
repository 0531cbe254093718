package cli

import (
	"strings"

	"github.com/moby/sys/mountinfo"
)

// inEmptyDir reports whether a folder lies in a volume that Kubernetes deletes with its pod.
func inEmptyDir(dir string) bool {
	mounts, _ := mountinfo.GetMounts(nil) // without the table there is no sign of one
	return mountedFromEmptyDir(dir, mounts)
}

func mountedFromEmptyDir(dir string, mounts []*mountinfo.Info) bool {
	var nearest mountinfo.Info
	for _, mount := range mounts {
		if isInside(dir, mount.Mountpoint) && len(mount.Mountpoint) >= len(nearest.Mountpoint) {
			nearest = *mount
		}
	}
	return strings.Contains(nearest.Root, "/volumes/kubernetes.io~empty-dir/")
}
