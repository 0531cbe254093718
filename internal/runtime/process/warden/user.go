package warden

import "hash/fnv"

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

// SavedGID is the saved group of the account's clones. The kernel lets one process at another's memory only if all the ids of that
// one are its own. An image's User may be an account of the machine too, so its clones save a group that nobody has.
func (a Account) SavedGID() uint32 {
	if IsFunctionUser(a.UID) {
		return a.GID
	}
	return firstUser + users
}
