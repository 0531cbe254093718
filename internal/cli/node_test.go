package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/forktree/forktree/internal/peer/identity"
)

// An unset variable in a unit file gives --site= with nothing after it.
func TestNodeNeedsItsSiteToHaveAName(t *testing.T) {
	t.Setenv(joinTokenEnv, identity.NewToken())
	var o nodeOptions
	flags := pflag.NewFlagSet("node", pflag.ContinueOnError)
	o.register(flags)
	if err := flags.Parse([]string{"--name=edge1", "--data=" + t.TempDir(), "--site="}); err != nil {
		t.Fatal(err)
	}
	if _, err := o.resolve(); !errors.As(err, &usageError{}) || !strings.Contains(err.Error(), "--site") {
		t.Errorf("got %v; want a usage error about --site", err)
	}
}
