package reseed

import (
	"fmt"
	"slices"
	"strings"
)

// helpers are the executables that may run beside a server's own. The web servers among them draw from the
// C library and from OpenSSL, which are renewed. The others start a program and wait for it, or pass text on.
var helpers = strings.Fields(`nginx apache2 httpd
	sh ash dash bash zsh busybox coreutils env time timeout flock setsid xargs make uv sleep
	tini tini-static docker-init dumb-init catatonit runsv runsvdir s6-svscan s6-supervise
	cat tee tail sed grep logger`)

const (
	sameNumbers = "Every clone would draw the same numbers, and so repeat ids and tokens"
	ownCure     = "Take those from the kernel for each use, or seed the generators anew in the after_clone hook."
)

// judgeRuntime says why the generators of a process are not renewed, or returns "" if they are. It takes
// the executable's base name, the runtimes in the files that the process runs, and all the files that it maps.
func judgeRuntime(executable string, runtimes []source, mapped map[string]bool) (problem string) {
	for _, s := range runtimes {
		if s.renewedWith != itself && !mapped[s.renewedWith] {
			return fmt.Sprintf("the server runs %s, in which forktree cannot renew %s. %s. To have that done, %s.",
				executable, s.what, sameNumbers, s.advice)
		}
	}
	if len(runtimes) > 0 || slices.Contains(helpers, executable) {
		return ""
	}
	return fmt.Sprintf("the server runs %s, whose random generators forktree does not renew, as it does those of Node.js, Python, Java, "+
		"Ruby, Perl and PHP. %s. %s", executable, sameNumbers, ownCure)
}
