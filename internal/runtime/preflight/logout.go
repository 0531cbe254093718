package preflight

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
)

var (
	credentialName = regexp.MustCompile(`(?i)auth|token|session|lease|^sid$`)
	authScheme     = regexp.MustCompile(`(?i)^(basic|bearer|token)$`)
	logoutRequest  = regexp.MustCompile(`(?i)^DELETE |^[A-Z]+ \S*(log[-_]?o(ut|ff)|sign[-_]?o(ut|ff)|revoke|invalidate|(de|un)register)\S* HTTP/`)
)

// credentials returns what may name a session in a plain HTTP call.
func credentials(fn manifest.Function, call Call) []word {
	return slices.DeleteFunc(exchange{calls: []Call{call}}.words(), func(w word) bool {
		likely := w.kind == "cookie" || credentialName.MatchString(w.name) || randomBits([]string{w.text}) >= leastBits
		return !likely || w.kind == sentBytes || authScheme.MatchString(w.text) || excused(fn, w.field)
	})
}

// CheckLogout refuses a snapshot whose clones each end a session that all of them share.
// first is what a clone sent on SIGTERM, and again gives the same for another.
// A constant is a value that the function came with, such as a key.
func CheckLogout(fn manifest.Function, first []Call, again func() []Call, constant func(string) bool, warn func(string)) error {
	const mostCompared = 64 // each costs a search of the function's files
	const leastConstant = 8 // bytes; the files hold a shorter value by chance
	const harm = "All clones share a session from start-up, so the first to end would log out all the others. " +
		"Log in from the after_clone hook, or leave the session to expire"
	var v verdict
	compared := 0
	for _, call := range first {
		for _, w := range credentials(fn, call) {
			if compared++; compared > mostCompared {
				return v.report(warn)
			}
			if !slices.ContainsFunc(again(), func(c Call) bool { return slices.Contains(credentials(fn, c), w) }) || len(w.text) >= leastConstant && constant(w.text) {
				continue
			}
			found := fmt.Sprintf("on SIGTERM, two trial clones sent the same credential, in %s", w.field)
			// A hook may log in anew, and these clones have had none.
			if logoutRequest.Match(call.Bytes) && fn.AfterClone == "" {
				return errors.New(strings.Join([]string{
					found + ", which looks like a logout. The calls were held back.", harm + ".",
					"If the call ends no session, put this line in " + manifest.FileName + ":",
					manifestLine("repeating_ids", fn.RepeatingIDs, []string{w.name}),
				}, "\n"))
			}
			v.warnings = appendNew(v.warnings, fmt.Sprintf("%s. That is wrong if the call logs out. %s. If it does not, listing %q under repeating_ids ends this warning", found, harm, w.name))
		}
	}
	return v.report(warn)
}
