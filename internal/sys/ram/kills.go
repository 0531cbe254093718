package ram

import (
	"io/fs"
	"sync"
)

// A Kill is an error which says that the kernel ended a process for want of memory.
type Kill string

func (k Kill) Error() string { return string(k) }

// ErrRanOut is why a process ended, if ClaimKill says so.
const ErrRanOut = Kill("the kernel killed it, since the node's container or machine had run out of memory; give the node more, or a lower --memory-limit-mb")

// The kernel counts its kills, and does not say whose they were.
var claims struct {
	sync.Mutex
	count int64
}

// ClaimKill is for a child in this process's own control group that has died of a SIGKILL which this process
// did not send. It reports whether the kernel has killed for memory there more often than has been claimed.
func ClaimKill() bool {
	claims.Lock()
	defer claims.Unlock()
	if kills(system) <= claims.count {
		return false
	}
	claims.count++
	return true
}

// ForgetKills keeps those from before this process from being claimed.
func ForgetKills() {
	claims.Lock()
	defer claims.Unlock()
	claims.count = kills(system)
}

func kills(root fs.FS) int64 {
	for _, g := range groups(root) {
		if count, ok := numberAfter(g.read(g.files.kills), "\noom_kill "); ok {
			return count
		}
	}
	return 0
}
