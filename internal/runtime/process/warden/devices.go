package warden

import (
	"encoding/binary"
	"errors"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// devicesFile holds the device numbers of the cell's /tmp and of its image's root, which
// differ in every cell. The preloaded library (reseed/agents/devices.c) maps it, and shows
// the server fixed numbers in their place.
const devicesFile, preloaded = "/dev/forktree/devices", "/forktree/preload.so"

// mountDevicesFolder gives the cell a folder of its own for that file.
func mountDevicesFolder() error {
	folder := path.Dir(devicesFile)
	return errors.Join(os.MkdirAll(folder, 0o755), unix.Mount("tmpfs", folder, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "mode=755"))
}

// writableDevices returns 0 for the root of a cell without an image.
func writableDevices() (devices [2]uint64) {
	for i, folder := range []string{"/tmp", ImageRoot} {
		var stat unix.Stat_t
		if unix.Stat(folder, &stat) == nil {
			devices[i] = stat.Dev
		}
	}
	return devices
}

// writeNotes leaves files for the agents beside that one.
func writeNotes(notes map[string]string) (err error) {
	for name, content := range notes {
		err = errors.Join(err, os.WriteFile(path.Join(path.Dir(devicesFile), name), []byte(content), 0o644))
	}
	return err
}

func writeDevices() error {
	content, err := binary.Append(nil, binary.NativeEndian, writableDevices())
	return errors.Join(err, os.WriteFile(devicesFile, content, 0o644))
}
