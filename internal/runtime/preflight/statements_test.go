package preflight

import (
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestNameOfAPreparedStatementIsNoOwner(t *testing.T) {
	check := func(clones, replicas string) error {
		calls := func(name string) []Call {
			call := Call{To: "db:5432", Bytes: []byte("B\x00\x00\x00\x20\x00" + name + "\x00")}
			return []Call{call, call}
		}
		replica := func() ([]Call, error) { return calls(replicas), nil }
		return CheckOwners(manifest.Function{}, calls(clones), calls(clones), replica, func(string) bool { return false })
	}
	if err := check("__asyncpg_stmt_b__", "__asyncpg_stmt_7__"); err != nil {
		t.Error(err)
	}
	if check("9f86d081884c7d659a2feaa0c55ad015", "2c26b46b68ffc68ff99b453c1d304134") == nil {
		t.Error("an id in the same place passed")
	}
}
