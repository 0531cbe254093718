package manifest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestValueThatYAMLWouldSwallowIsAnErrorAtItsLine(t *testing.T) {
	for _, line := range []string{
		"clone: null", "clone:", "private:", "private: ~", "share_memory:", "env: {PW: !Passw0rd }", "env: {PW: &Passw0rd }",
		"env: {PW: !ENV password}", "allow_hosts: [!shop.example a]",
	} {
		if _, err := Parse("m", []byte("name: shop\n"+line+"\n")); !strings.HasPrefix(fmt.Sprint(err), "m:2: ") {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestNullInAListIsItsTextAndAnEmptyKeyIsUnset(t *testing.T) {
	f, err := Parse("m", []byte("name: shop\nruntime: process\nport: 8080\nready: /\ncommand: [shop, --mailer, null, --live]\nallow_hosts:\nenv: {A: , B: !!str 1}\n"))
	if err != nil || !slices.Equal(f.Command, []string{"shop", "--mailer", "null", "--live"}) || len(f.AllowHosts) > 0 || f.Env["A"]+f.Env["B"] != "1" {
		t.Errorf("got %q, %q, %q and %v", f.Command, f.AllowHosts, f.Env, err)
	}
}
