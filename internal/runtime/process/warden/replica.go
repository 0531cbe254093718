package warden

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ReplicaWarmup is a file that a replica has until Order.EndWarmup.
const ReplicaWarmup = "/dev/forktree/warmup"

// An Identity sets a replica apart from the others.
type Identity struct {
	Hostname string
	Hosts    string // its /etc/hosts
	// PythonSignal is code that each Python runs as it imports the module signal.
	PythonSignal string
}

// Files returns contents by their paths from the server's root, which must have a file at each.
func (id Identity) Files() map[string]string {
	return map[string]string{"etc/hosts": id.Hosts, "etc/hostname": id.Hostname + "\n"}
}

// assumeIdentity needs all other mounts to be in place.
func assumeIdentity(order Order) error {
	rootPath, owner := "/", Account{}
	if hasImage() {
		rootPath = ImageRoot
		if IsFunctionUser(order.Account.UID) { // who stands in for root
			owner = order.Account
		}
	}
	root, err := os.Open(rootPath)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, content := range order.Replica.Files() {
		own := path.Join(Scratch, path.Base(name))
		err := errors.Join(os.WriteFile(own, []byte(content), 0o644), os.Chown(own, int(owner.UID), int(owner.GID)), bindFile(own, root, name))
		if err != nil {
			return fmt.Errorf("giving the server its own /%s: %w", name, err)
		}
	}
	if err := extendSignalModules(root, order.Replica.PythonSignal); err != nil {
		return err
	}
	return errors.Join(unix.Sethostname([]byte(order.Replica.Hostname)), os.WriteFile(ReplicaWarmup, nil, 0o644))
}

// bindFile follows the links in name as a process with that root would.
func bindFile(source string, root *os.File, name string) error {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS}
	target, err := unix.Openat2(int(root.Fd()), name, &how)
	if err != nil {
		return err
	}
	defer unix.Close(target)
	return unix.Mount(source, fmt.Sprint("/proc/self/fd/", target), "", unix.MS_BIND, "")
}

// firstPID returns the number for the server's first process. A replica's is random,
// since programs name their locks, leases and seeds after it.
func firstPID(order Order) (int, error) {
	if order.Replica == nil {
		return FirstServerPID, nil
	}
	text, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return 0, err
	}
	limit, err := strconv.Atoi(strings.TrimSpace(string(text)))
	return FirstServerPID + rand.IntN(max(limit-FirstServerPID, 1)), err
}

// hideFromNamesakes is for a replica that runs as its image's User. The kernel would let the
// machine's account of that number at its files and memory, but not across a user namespace.
// This one maps every number to itself, and the server has no capability in it.
func hideFromNamesakes(order Order, attr *syscall.SysProcAttr) {
	if order.Replica == nil || IsFunctionUser(order.Account.UID) {
		return
	}
	same := []syscall.SysProcIDMap{{Size: math.MaxUint32}}
	attr.Cloneflags, attr.UidMappings, attr.GidMappings, attr.GidMappingsEnableSetgroups = unix.CLONE_NEWUSER, same, same, true
}

// endWarmup does to a replica what a checkpoint and a restore do to a parent.
func endWarmup(volumes []*volume) error {
	const tries, pause = 50, 10 * time.Millisecond // a file may be open only for a moment
	for _, v := range volumes {
		err := v.seal()
		for n := 0; n < tries && errors.Is(err, unix.EBUSY); n++ {
			time.Sleep(pause)
			err = v.seal()
		}
		if errors.Is(err, unix.EBUSY) {
			return fmt.Errorf("the server keeps a file open for writing in the image's Volume %s", v.name)
		} else if err != nil {
			return err
		}
	}
	return os.Remove(ReplicaWarmup)
}
