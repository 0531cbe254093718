package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// format numbers what a node can take: records, manifests and images. Raise it with any
// change that an earlier version would ignore, or lose when it writes a record back.
// Versions from before it was kept have 0. A new import for modules raises it too: 2 has may_repeat.
// 3 has the manifest's key clone, and revisions that run as replicas. 4 has what a start read, and the snapshots that may still run.
// 5 has the keys waiting_room, affinity and refresh.
const format = 5

// oldestFormat is the least that this version works beside. It reads what any has stored.
const oldestFormat = 3

// ErrOldMembers refuses a publish that would not reach every node as it is meant.
var ErrOldMembers = errors.New("nothing was published, because some nodes run an older version of forktree")

// CheckFormats fails while a member may be unable to take a new revision.
func (v *View) CheckFormats() error {
	var old []string
	for _, m := range v.Members {
		if m.Format < format && m.counts() {
			old = append(old, m.Name)
		}
	}
	if len(old) == 0 {
		return nil
	}
	if shown := 8; len(old) > shown {
		old = append(old[:shown], fmt.Sprintf("and %d more", len(old)-shown))
	}
	return fmt.Errorf("%w (%s); upgrade them, or `forktree node remove` those that have stopped for good", ErrOldMembers, strings.Join(old, ", "))
}

// tokensFormat is the first that knows named tokens.
const tokensFormat = 3

// AllTakeTokens reports whether every member accepts a named token.
func (v *View) AllTakeTokens() bool {
	return !slices.ContainsFunc(v.Members, func(m Member) bool { return m.Format < tokensFormat && m.counts() })
}

// neededFormat is the least that a member may have.
func (v *View) neededFormat() int {
	needed := oldestFormat
	for _, f := range v.Functions {
		needed = max(needed, f.Format)
	}
	return needed
}

// A function's record is stored as a list of one, since only there does format 2 heed
// Function.Format. It could otherwise run a newer revision wrongly, or write it back short.
func wrapFunction(record functionRecord) any { return []functionRecord{record.withinLimit()} }

// unwrapFunction also reads the bare records that formats 0 to 2 may have stored.
func unwrapFunction(record *mvccpb.KeyValue) (functionRecord, error) {
	if !bytes.HasPrefix(record.GetValue(), []byte("[")) {
		return decodeJSON[functionRecord](record)
	}
	list, err := decodeJSON[[1]functionRecord](record)
	if err != nil { // which a newer format may be the cause of
		head, _ := decodeJSON[[1]struct{ Format int }](record)
		list[0].Format = head[0].Format
	}
	if list[0].Format > format {
		return functionRecord{}, ErrTooOld
	}
	return list[0], err
}
