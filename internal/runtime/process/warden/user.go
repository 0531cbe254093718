package warden

import (
	"hash/fnv"
	"syscall"
)

const (
	// Functions' users lie above the ranges that systemd and useradd give to
	// containers, and below those that signed 32 bits cannot hold.
	firstUser, users = 0x7000_0000, 0x0ff0_0000
	// sharedUser ran every function before each had its own, and their snapshots name no other.
	sharedUser = 60999
)

// An Account is who a server runs as. It is never root: the zero value means sharedUser.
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

// Credential returns the account as the kernel is told it.
func (a Account) Credential() *syscall.Credential {
	if a.UID == 0 {
		a = Account{UID: sharedUser, GID: sharedUser}
	}
	return &syscall.Credential{Uid: a.UID, Gid: a.GID, Groups: a.Groups}
}

// IsFunctionUser reports whether AccountOf could return the user.
func IsFunctionUser(uid uint32) bool { return uid >= firstUser && uid < firstUser+users }
