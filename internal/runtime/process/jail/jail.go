// Package jail gives functions a world of their own: a root folder that shows
// little of the machine, and for each instance a cell with its own processes,
// mounts and network. Nothing is mounted where the machine can see it, so
// nothing is left behind however the node ends.
package jail

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/sys/poll"
)

// shown is what a function sees of the machine, read-only.
var shown = []string{
	"/usr", "/opt", "/bin", "/sbin", "/lib", "/lib64",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/localtime", "/etc/ssl/certs", "/etc/ssl/openssl.cnf", "/etc/java*", "/etc/python3*",
	"/etc/php*", "/etc/perl", "/etc/mono", "/etc/R", "/etc/ImageMagick*", "/etc/crypto-policies", "/etc/timezone", "/etc/os-release",
	"/etc/mime.types", "/etc/fonts", "/etc/services", "/etc/protocols",
	"/sys/devices/system/cpu", "/sys/kernel/mm",
}

var devices = []string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"}

var links = map[string]string{
	"dev/fd": "/proc/self/fd", "dev/ptmx": "pts/ptmx",
	"dev/stdin": "/proc/self/fd/0", "dev/stdout": "/proc/self/fd/1", "dev/stderr": "/proc/self/fd/2",
}

// Has reports whether a clean, absolute path means in a jail what it does on the machine.
func Has(path string) bool {
	if warden.ScratchFolders[path] != "" || slices.Contains(devices, path) || links[path[1:]] != "" {
		return true
	}
	for ; path != "/"; path = filepath.Dir(path) {
		if path == "/proc" || slices.ContainsFunc(shown, func(pattern string) bool {
			matches, _ := filepath.Match(pattern, path) // the patterns are well formed
			return matches
		}) {
			return true
		}
	}
	return false
}

// ResolvConf is the path of the resolver's settings, from a jail's root.
const ResolvConf = "etc/resolv.conf"

// ErrClosed is returned by a jail that has been closed.
var ErrClosed = errors.New("the instance's files have been dropped")

// A Jail is a root folder in memory, which its cells share. A function cannot
// list its /run, and can write nothing in it.
type Jail struct {
	// Root is the folder, for the node to fill.
	Root *os.Root

	hasImage bool
	opens    poll.Burst

	calls  chan func() // run on the thread that lives in the folder
	closed chan struct{}
	once   sync.Once

	mu      sync.Mutex // guards spares, and orders additions to keeping before Close's wait
	spares  chan *Cell
	keeping sync.WaitGroup
}

// New returns a jail without /app.
func New() (*Jail, error) {
	j := &Jail{calls: make(chan func()), closed: make(chan struct{})}
	made := make(chan error)
	go onOwnThread(func() {
		err := enterNewRoot()
		if err == nil {
			j.Root, err = os.OpenRoot("/")
		}
		for made <- err; err == nil; {
			select {
			case call := <-j.calls:
				call()
			case <-j.closed:
				return
			}
		}
	})
	if err := <-made; err != nil {
		return nil, fmt.Errorf("making a root folder for the function: %w", err)
	}
	return j, nil
}

// Close kills the jail's cells, whose parent is its thread, and frees its files.
func (j *Jail) Close() {
	j.once.Do(func() {
		j.mu.Lock()
		close(j.closed)
		j.mu.Unlock()
		j.keeping.Wait()
		j.Root.Close()
	})
}

// NameUser makes the function's user known to programs that look it up.
func (j *Jail) NameUser(account warden.Account) error {
	return errors.Join(
		j.Root.WriteFile("etc/passwd", fmt.Appendf(nil, "function:x:%d:%d::/tmp:/bin/false\n", account.UID, account.GID), 0o644),
		j.Root.WriteFile("etc/group", fmt.Appendf(nil, "function:x:%d:\n", account.GID), 0o644),
	)
}

// inside runs f in the jail's root folder.
func (j *Jail) inside(f func() error) error {
	done := make(chan error, 1)
	select {
	case j.calls <- func() { done <- f() }:
		return <-done
	case <-j.closed:
		return ErrClosed
	}
}

// onOwnThread runs f on a thread that ends with it. The main thread won't do:
// it cannot end, and /proc/self speaks of it.
func onOwnThread(f func()) {
	runtime.LockOSThread()
	if unix.Gettid() != unix.Getpid() {
		f()
		return
	}
	defer runtime.UnlockOSThread()
	moved := make(chan struct{})
	go onOwnThread(func() { close(moved); f() })
	<-moved
}

func enterNewRoot() error {
	const staging = "/tmp" // any folder that is not shown will do
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("unshare: %w", err)
	}
	unix.Umask(0o022) // the thread's own, since the unshare
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	if err := unix.Mount("tmpfs", staging, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755,size=100%"); err != nil {
		return err
	}
	if err := unix.Chdir(staging); err != nil {
		return err
	}
	if err := populate(); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return fmt.Errorf("pivot_root: %w", err)
	}
	return errors.Join(unix.Unmount(".", unix.MNT_DETACH), unix.Chdir("/"))
}

// populate fills the working directory.
func populate() error {
	err := errors.Join(
		os.Mkdir("run", 0o711), os.Mkdir("tmp", 0o755), os.Mkdir("proc", 0o755), os.Mkdir("etc", 0o755), os.MkdirAll("dev/pts", 0o755), os.Mkdir("dev/shm", 0o755),
		unix.Mount("proc", "proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""), // each warden covers it with its own
		os.WriteFile("etc/passwd", nil, 0o644), os.WriteFile("etc/group", nil, 0o644),
		os.WriteFile("etc/nsswitch.conf", []byte("passwd: files\ngroup: files\nhosts: files dns\n"), 0o644),
		os.WriteFile(ResolvConf, []byte("nameserver 127.0.0.1\n"), 0o644), // package egress answers there
	)
	for _, pattern := range shown {
		paths, _ := filepath.Glob(pattern) // the patterns are well formed
		for _, path := range paths {
			err = errors.Join(err, show(path, unix.MS_NODEV))
		}
	}
	for _, path := range devices {
		err = errors.Join(err, show(path, 0))
	}
	for name, target := range links {
		err = errors.Join(err, os.Symlink(target, name))
	}
	return err
}

func show(path string, flags uintptr) error {
	inside := "." + path
	info, err := os.Lstat(path)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(inside), 0o755)); err != nil {
		return err
	}
	switch {
	case info.Mode()&os.ModeSymlink != 0:
		target, err := os.Readlink(path)
		return errors.Join(err, os.Symlink(target, inside))
	case info.IsDir():
		err = os.Mkdir(inside, 0o755)
	default:
		err = os.WriteFile(inside, nil, 0o644)
	}
	if err == nil {
		err = unix.Mount(path, inside, "", unix.MS_BIND, "")
	}
	if err == nil {
		err = unix.Mount("", inside, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY|unix.MS_NOSUID|flags, "")
	}
	if err != nil {
		return fmt.Errorf("showing %s: %w", path, err)
	}
	return nil
}

// MountImage mounts the FUSE file system of a container image, for the cells that are
// opened afterwards. The mount ends with the jail and the last of them.
func (j *Jail) MountImage(options string) error {
	j.hasImage = true
	return j.inside(func() error {
		if err := os.Mkdir(warden.ImageFiles, 0o700); err != nil {
			return err
		}
		return unix.Mount("forktree", warden.ImageFiles, "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options)
	})
}

// HasImage reports whether MountImage has been called.
func (j *Jail) HasImage() bool { return j.hasImage }
