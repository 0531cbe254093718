package warden

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Scratch is a cell's file system for /tmp and /dev/shm, which are two folders of it. So
// they have one bound, one device number and one run of inode numbers.
const Scratch = "/run/scratch"

// ScratchFolders gives the folders of Scratch by the server's names for them.
var ScratchFolders = map[string]string{"/tmp": Scratch + "/tmp", "/dev/shm": Scratch + "/shm"}

// inodeBytes is about what the kernel holds for a file, beside its content.
const inodeBytes = 1 << 10

// tmpfsOptions make a file system that is full only when its server is at its limit of memory.
func tmpfsOptions(order Order) string {
	return fmt.Sprintf("mode=700,nr_inodes=%d,size=%d", order.MemoryLimit/inodeBytes, order.MemoryLimit)
}

func mountScratch(order Order) error {
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	if err := errors.Join(os.MkdirAll(Scratch, 0o700), unix.Mount("tmpfs", Scratch, "tmpfs", flags, tmpfsOptions(order))); err != nil {
		return err
	}
	if order.Scratch != "" {
		packed, err := os.Open(order.Scratch)
		if err != nil {
			return err
		}
		defer packed.Close()
		if err := unpackInto(Scratch, packed, order.Account); err != nil {
			return err
		}
	}
	for name, folder := range ScratchFolders {
		err := errors.Join(os.MkdirAll(folder, 0o700), unix.Chown(folder, 0, 0), unix.Chmod(folder, 0o1777), unix.Mount(folder, name, "", unix.MS_BIND, ""))
		if err != nil {
			return err
		}
	}
	// Root comes this way too, and must follow none of the server's links.
	return unix.Mount("", Scratch, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_NOSYMFOLLOW|flags, "")
}
