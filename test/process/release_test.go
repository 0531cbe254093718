package process_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/runtime/process/processtest"
	"github.com/forktree/forktree/internal/testkit/clustertest"
)

func TestServersRefreshNamesTheRevisionThatUndoesIt(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	clustertest.Deploy(t, cluster, fn, artifact)
	clustertest.Deploy(t, cluster, fn, artifact)
	if said := run(t, cluster, "snapshot", fn.Name); !strings.Contains(said, "`forktree rollback "+fn.Name+" 2`") {
		t.Errorf("snapshot says: %s", said)
	}
	if said := run(t, cluster, "revisions", fn.Name); !strings.Contains(said, "with the code of revision 2") {
		t.Errorf("revisions says: %s", said)
	}
}

func TestFormerSecretInTheSmallerSideOfASplitIsNamed(t *testing.T) {
	fn, artifact := processtest.Unruly(t)
	cluster := clustertest.Start(t, local.Config{Sites: []int{2}})
	setSecret(t, cluster, "word", "the first value")
	clustertest.Deploy(t, cluster, fn, artifact)
	fn.SecretEnv = map[string]string{"WORD": "word"}
	_, err := cluster.Client().DeployShare(t.Context(), fn, artifact, new(int32(10)), nil)
	check(t, err)
	if held := setSecret(t, cluster, "word", "the second value").FormerValueIn; !slices.Equal(held, []string{fn.Name}) {
		t.Errorf("the former value is said to be in %v", held)
	}
}
