package process

import (
	"fmt"
	"os/user"
)

// warnOfNamesake is for an image whose User is an account of the machine's too. The kernel lets
// that account at the processes of its number, whatever their namespaces.
func (w *warmup) warnOfNamesake() {
	if w.container == nil || len(w.secrets) == 0 {
		return
	}
	if account, err := user.LookupId(fmt.Sprint(w.account().UID)); err == nil {
		w.warn(fmt.Sprintf("the image's User is number %s, as is this node's account %s, whose processes can so read the function's secrets; "+
			"give the image a number that no node has, or no User", account.Uid, account.Username))
	}
}
