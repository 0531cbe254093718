package warden

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// A volume is a folder of an image that is a mount of its own, so that it can be made read-only.
type volume struct {
	name  string
	mount *os.File // the server may have moved a folder above it since
}

// mountVolumes must come before any of the server's processes runs. It returns those that are to be sealed.
func mountVolumes(readOnly, writable []string) (volumes []*volume, err error) {
	for _, name := range slices.Sorted(slices.Values(slices.Concat(readOnly, writable))) { // a folder before what it holds
		if err := unix.Mount(ImageRoot+name, ImageRoot+name, "", unix.MS_BIND, ""); err != nil {
			return nil, fmt.Errorf("mounting the image's Volume %s: %w", name, err)
		}
		if slices.Contains(writable, name) {
			continue
		}
		mount, err := os.Open(ImageRoot + name)
		if err != nil {
			return nil, err
		}
		volumes = append(volumes, &volume{name, mount})
	}
	return volumes, nil
}

// seal fails with EBUSY while a file in the volume is open for writing.
func (v *volume) seal() error {
	if err := unix.MountSetattr(int(v.mount.Fd()), "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return fmt.Errorf("making the image's Volume %s read-only: %w", v.name, err)
	}
	return nil
}
