package process

import (
	"errors"
	"fmt"
	"os/user"

	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// The kernel lets a machine's account at the files and memory of every process with its number,
// unless a user namespace lies between them. A replica has one. CRIU cannot restore a clone in one.
// The warden's badge protects a clone, but not a process of its that gives up its capabilities.

// exposedUser returns the image's User if clones of the function would have secrets as that user, and otherwise 0.
func (w *warmup) exposedUser() uint32 {
	uid := w.container.accountOr(w.fn).UID
	if len(w.secrets) == 0 || warden.IsFunctionUser(uid) {
		return 0
	}
	return uid
}

// checkNamesake returns an error if this node has an account with the number that exposedUser gave.
func checkNamesake(uid uint32) error {
	if uid == 0 {
		return nil
	}
	account, err := user.LookupId(fmt.Sprint(uid))
	if _, unknown := errors.AsType[user.UnknownUserIdError](err); unknown {
		return nil
	} else if err != nil {
		return fmt.Errorf("looking for an account with the number of the image's User: %w", err)
	}
	return fmt.Errorf("the image's User is number %d, as is this node's account %s, whose processes could so read a clone's secrets; "+
		"give the image a number that no node has, or no User, or run replicas with `clone: false`", uid, account.Username)
}
