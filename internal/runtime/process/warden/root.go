package warden

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// A server from a container image has a root of its own inside the jail's. The warden
// and CRIU stay outside it, so they never load anything that the image holds.
const (
	// ImageRoot is that root: an overlay of the two below.
	ImageRoot = "/image"
	// ImageFiles is where the node mounts the image. Only a jail that has one has this folder.
	ImageFiles = "/run/image-files"
	// ImageChanges holds what the cell has written outside /tmp.
	ImageChanges = changesMount + "/upper"

	changesMount = "/run/image-changes"
)

// App is the folder of a function without an image.
const App = "/app"

const appChanges = "/run/app-changes"

// ImageMounts are the folders of the jail that such a server sees too, if they exist.
// The image must have each as a real folder.
var ImageMounts = []string{"/dev", "/proc", "/sys", "/tmp", "/run/secrets"}

func hasImage() bool {
	_, err := os.Lstat(ImageFiles)
	return err == nil
}

// mountImage needs /tmp to be mounted.
func mountImage(order Order) ([]*volume, error) {
	const work = changesMount + "/work"
	err := errors.Join(
		os.MkdirAll(ImageRoot, 0o755), os.MkdirAll(changesMount, 0o700),
		unix.Mount("tmpfs", changesMount, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, tmpfsOptions(order)),
		os.Mkdir(ImageChanges, 0o700), os.Mkdir(work, 0o700),
		keepInodes(order.Inodes), copyAttributes("/"),
	)
	if err != nil {
		return nil, err
	}
	// With these features off the parent's changes are plain files, whiteouts and opaque folders.
	// An instance's are never saved, and it needs redirects to rename the folders that it was given.
	redirects := "on"
	if order.Server && order.Replica == nil || order.Parent {
		redirects = "off"
	}
	options := "lowerdir=" + ImageFiles + ",upperdir=" + ImageChanges + ",workdir=" + work + ",xino=on,index=off,metacopy=off,redirect_dir=" + redirects
	if err := unix.Mount("overlay", ImageRoot, "overlay", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options); err != nil {
		return nil, fmt.Errorf("mounting an overlay on the image's files: %w", err)
	}
	if err := copyUp(order.Copies); err != nil {
		return nil, fmt.Errorf("copying the files that the server has written: %w", err)
	}
	volumes, err := mountVolumes(order.ReadOnly, order.Writable)
	if err != nil {
		return nil, err
	}
	if order.Server {
		err = copyFolder(ImageRoot+"/tmp", "/tmp", order.Account)
	}
	for _, path := range ImageMounts {
		if _, missing := os.Lstat(path); missing == nil {
			err = errors.Join(err, unix.Mount(path, ImageRoot+path, "", unix.MS_BIND|unix.MS_REC, ""))
		}
	}
	// Many images listen on port 80, and container runtimes allow that.
	return volumes, errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/ip_unprivileged_port_start", []byte("0"), 0))
}

// ownApp gives an instance inodes of its own for the function's folder, so that its locks on them
// are its own too. The contents stay shared. Nothing can be written to the upper layer, since
// the files are root's. Without one a write would fail with another error than the parent's did.
// With xino, the files' inode numbers would be so large that Node.js took them all for one.
func ownApp() error {
	const upper, work = appChanges + "/upper", appChanges + "/work"
	var app unix.Stat_t
	err := errors.Join(
		unix.Stat(App, &app), os.MkdirAll(appChanges, 0o700), unix.Mount("tmpfs", appChanges, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=700,size=1m"),
		os.Mkdir(upper, 0o755), os.Mkdir(work, 0o700),
	)
	if err == nil {
		err = errors.Join(unix.UtimesNano(upper, []unix.Timespec{app.Atim, app.Mtim}),
			unix.Mount("overlay", App, "overlay", unix.MS_NOSUID|unix.MS_NODEV, "lowerdir="+App+",upperdir="+upper+",workdir="+work+",xino=off,index=off"))
	}
	if err != nil {
		return fmt.Errorf("mounting an overlay on the function's folder: %w", err)
	}
	return nil
}

func copyFolder(from, to string, owner Account) error {
	source, err := os.OpenRoot(from)
	if err != nil {
		return err
	}
	defer source.Close()
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(archive.Pack(w, source, nil, ".")) }()
	return unpackInto(to, r, owner)
}

func unpackInto(folder string, packed io.Reader, owner Account) error {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	return archive.UnpackFor(packed, root, int(owner.UID), int(owner.GID))
}
