package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/forktree/forktree/internal/manifest"
)

// format numbers what a node can take: records, manifests and images. Raise it with any
// change that an earlier version would ignore, or lose when it writes a record back.
// Versions from before it was kept have 0. A new import for modules raises it too: 2 has may_repeat.
// 3 has the manifest's key clone, and revisions that run as replicas.
const format = 3

// settingsFormat is the first that keeps all of a manifest's settings.
const settingsFormat = 1

// ErrOldMembers refuses a publish that would not reach every node as it is meant.
var ErrOldMembers = errors.New("nothing was published, because some nodes run an older version of forktree")

// CheckFormats fails while a member may be unable to take a new revision. A fenced
// node registers anew before it serves, so it does not count.
func (v *View) CheckFormats() error {
	var old []string
	for _, m := range v.Members {
		if m.Format < format && !m.Fenced {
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

// NeededFormat is the least with which a member can read every function's record.
func (v *View) NeededFormat() (needed int) {
	for _, f := range v.Functions {
		needed = max(needed, f.Format)
	}
	return needed
}

// LastToPlan names the members that should plan for others only if no other can:
// those that are draining, and those too old to know of every function.
func (v *View) LastToPlan() (names []string) {
	needed := v.NeededFormat()
	for _, m := range v.Members {
		if m.Draining || m.Format < needed {
			names = append(names, m.Name)
		}
	}
	return names
}

// firstSettings are the keys that 0.1 keeps of a Go function's manifest.
var firstSettings = []string{
	"name", "runtime", "module", "env", "quota", "min", "every_site", "deadline", "timeout", "idle", "warmup_timeout", "idempotent",
	"allow_hosts", "secrets", "databases", "database_connections", "max_body_bytes", "dirty_budget_bytes", "memory_limit_bytes", "sample",
}

// formatFor returns the oldest format that loses none of a manifest's settings.
func formatFor(spec manifest.Function) int {
	var set, defaults map[string]json.RawMessage
	if json.Unmarshal([]byte(encode(spec)), &set) != nil || json.Unmarshal([]byte(encode(manifest.New(spec.Name))), &defaults) != nil {
		return settingsFormat
	}
	for key, value := range set {
		if !slices.Contains(firstSettings, key) && !bytes.Equal(value, defaults[key]) {
			return settingsFormat
		}
	}
	return 0
}

// A function's record that needs a format is stored as a list of one. Versions that know
// nothing of formats cannot read that, so one that joins later cannot write it back short.
func wrapFunction(record functionRecord) any {
	if record.Format > 0 {
		return []functionRecord{record}
	}
	return record
}

func unwrapFunction(record *mvccpb.KeyValue) (functionRecord, error) {
	if !bytes.HasPrefix(record.GetValue(), []byte("[")) {
		return decodeJSON[functionRecord](record)
	}
	list, err := decodeJSON[[1]functionRecord](record)
	if err == nil && list[0].Format > format {
		return functionRecord{}, errors.New("a newer version of forktree has written the function's record; upgrade this node")
	}
	return list[0], err
}
