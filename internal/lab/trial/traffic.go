package trial

import (
	"time"

	"github.com/forktree/forktree/internal/lab/check"
)

// SetTraffic gives revisions their percentages. To the checker, a revision that
// gets the most is deployed once more, since nodes may then go back to it.
func (tr *Trial) SetTraffic(function string, percents map[int32]int32) {
	tr.t.Helper()
	began := time.Now()
	list, err := tr.Client().SetTraffic(tr.t.Context(), function, percents)
	tr.must(err)
	for _, r := range list.Revisions {
		if r.Percent > 50 {
			version, _ := tr.versionOf.Load(r.Snapshot)
			tr.checker.Deploy(check.Deploy{Function: function, Version: version.(uint64), Snapshot: r.Snapshot, Began: began, Ended: time.Now()})
		}
	}
}
