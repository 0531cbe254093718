package plan

import "strings"

// A function whose traffic is split is planned as one: one demand, one quota
// and one number of instances for each node, which the node divides between
// the two revisions. Only the second revision's image needs planning of its
// own. For that it poses as a companion function, which has no requests and no
// rights, and is out of date on every node that runs the real one. So it goes
// to just those nodes, down the usual trees.

// companionSuffix cannot be part of a function's name.
const companionSuffix = "+canary"

// CompanionOf names a function's companion.
func CompanionOf(function string) string { return function + companionSuffix }

// FunctionOf is the inverse of CompanionOf. It leaves other names as they are.
func FunctionOf(name string) string { return strings.TrimSuffix(name, companionSuffix) }

// CompanionLocal is what a node reports of a companion. wanted says that the
// node runs the function, and live is its instances of both revisions: their
// room is the companion's too.
func CompanionLocal(function, snapshot string, have Copy, parents []string, wanted bool, live int) Local {
	return Local{
		Function: CompanionOf(function), Snapshot: snapshot, Copy: have, Parents: parents,
		Serving: wanted, Ready: live, Live: live,
	}
}
