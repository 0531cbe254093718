package warden

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// serversMounts hold all that a server can write, and so every link that it can make.
var serversMounts = []string{"/tmp", "/dev/shm", ImageRoot}

// followLinks says whether paths may go through the symbolic links there. While CRIU restores a
// clone they may not: it is root, and opens, makes and binds the server's files by their names.
func followLinks(allowed bool) error {
	change := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOSYMFOLLOW}
	if allowed {
		change = unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_NOSYMFOLLOW}
	}
	for _, path := range serversMounts {
		if path == ImageRoot && !hasImage() {
			continue
		}
		if err := unix.MountSetattr(unix.AT_FDCWD, path, unix.AT_RECURSIVE, &change); err != nil {
			return fmt.Errorf("keeping CRIU from the links in %s, which needs Linux 5.14 or later: %w", path, err)
		}
	}
	return nil
}
