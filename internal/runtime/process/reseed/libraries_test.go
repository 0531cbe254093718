package reseed

import (
	"strings"
	"testing"
)

func TestKnexIsWarnedOfOnlyBesideSQLite(t *testing.T) {
	const own, knex = "select randomblob(16)", "/app/node_modules/knex/lib/index.js hex(randomblob(4))"
	for memory, want := range map[string]bool{own: true, knex: false, knex + " sqlite_master": true} {
		warned := false
		if err := examineMemory(strings.NewReader(memory), func(string) { warned = true }, nil); err != nil || warned != want {
			t.Errorf("%q: warned is %v, and the error %v", memory, warned, err)
		}
	}
}
