package cli

import (
	"testing"

	"github.com/moby/sys/mountinfo"
)

func TestTheNearestMountSaysWhetherAFolderGoesWithItsPod(t *testing.T) {
	mounts := []*mountinfo.Info{
		{Mountpoint: "/", Root: "/"},
		{Mountpoint: "/data/kept", Root: "/"},
		{Mountpoint: "/data", Root: "/var/lib/kubelet/pods/1/volumes/kubernetes.io~empty-dir/data"},
	}
	for dir, want := range map[string]bool{"/data": true, "/data/node": true, "/data/kept/node": false, "/database": false} {
		if got := mountedFromEmptyDir(dir, mounts); got != want {
			t.Errorf("%s: %v", dir, got)
		}
	}
}
