package warden

import (
	"hash/fnv"

	"golang.org/x/sys/unix"
)

const (
	// Functions' users lie above the ranges that systemd and useradd give to
	// containers, and below those that signed 32 bits cannot hold.
	firstUser, users = 0x7000_0000, 0x0ff0_0000
)

// An Account is who a server runs as. The warden starts none as root.
type Account struct {
	UID, GID uint32
	Groups   []uint32
}

// AccountOf returns a function's own, which is the same on every node. Among a hundred
// functions, two share one in about one fleet of 50,000.
func AccountOf(function string) Account {
	hash := fnv.New64a()
	hash.Write([]byte(function))
	id := uint32(firstUser + hash.Sum64()%users)
	return Account{UID: id, GID: id}
}

// IsFunctionUser reports whether AccountOf could return the user.
func IsFunctionUser(uid uint32) bool { return uid >= firstUser && uid < firstUser+users }

// badge returns a capability that permits only calls which the seccomp filter refuses. The kernel lets one process at another's memory
// only if it has all that one's capabilities, so it tells a clone's processes from those of the machine's account with their number.
// Nodes may differ in it, since each writes its own into a checkpoint.
func badge() uintptr {
	if held, _ := unix.PrctlRetInt(unix.PR_CAPBSET_READ, unix.CAP_SYS_PACCT, 0, 0, 0); held == 1 {
		return unix.CAP_SYS_PACCT // for acct, which could do the least harm
	}
	return unix.CAP_SYS_CHROOT // for chroot and setns; a node without it can enter no image
}

// BadgeBits is SECBIT_NO_SETUID_FIXUP. Without it setuid takes the badge away, and access looks at /proc as a process that lacks it.
const BadgeBits = 1 << 2

// Capabilities returns the set that the account's parents and clones have, which is the badge for an image's User.
func (a Account) Capabilities() uint32 {
	if IsFunctionUser(a.UID) {
		return 0
	}
	return 1 << badge()
}

// keepBadge has the badge outlast exec. The thread must have it among those permitted.
func keepBadge() error {
	set := uint32(1) << badge()
	sets := [2]unix.CapUserData{{Effective: set, Permitted: set, Inheritable: set}}
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return err
	}
	return unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, badge(), 0, 0)
}
