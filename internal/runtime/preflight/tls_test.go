package preflight

import (
	"slices"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
)

func TestOnlyTheRandomBytesOfTLSAreComparedAsIDs(t *testing.T) {
	login := func(c clone, random []byte) exchange {
		hello := slices.Concat([]byte("\x16\x03\x01\x00\x66\x01\x00\x00\x62\x03\x03"), random, sum("ciphers"), draw(c.own, 32))
		return exchange{calls: []Call{
			{To: "db:5432", Bytes: []byte("\x00\x00\x00\x08\x04\xd2\x16\x2f")},
			{To: "db:5432", Bytes: hello},
			{To: "db:5432", Bytes: slices.Concat([]byte("\x14\x03\x03\x00\x01\x01\x17\x03\x03\x00\x45"), draw(c.own, 0x45))},
		}}
	}
	for seed := range uint64(10) {
		if v := judge(manifest.Function{}, seed, 0, func(c clone) exchange { return login(c, draw(c.own, 32)) }); v.outcome() != "passed" {
			t.Errorf("sound handshakes were %s: %v %v", v.outcome(), v.refusal, v.warnings)
		}
		if v := judge(manifest.Function{}, seed, 0, func(c clone) exchange { return login(c, draw(c.cloned, 32)) }); v.outcome() == "passed" {
			t.Error("handshakes that repeat in each clone passed")
		}
	}
}
