package worker

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Each of these would have a worker wait for the initialisers of protobuf and much else, which doubles its start.
func TestWorkerImportsNothingThatIsInitialisedLate(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, late := range []string{"io/ioutil", "math/big", "net", "path/filepath", "regexp", "runtime/debug", "text/template"} {
		if slices.Contains(strings.Fields(string(listed)), late) {
			t.Errorf("a worker depends on %s", late)
		}
	}
}
