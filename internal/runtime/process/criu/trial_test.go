package criu

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/runtime/process/criu/shim"
	"github.com/forktree/forktree/internal/testkit/testenv"
)

func TestCRIUWorksWhereRegistersOutgrowItsBuffer(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("AMX is x86's")
	}
	testenv.Need(t, os.Geteuid() == 0, "root")
	testenv.Tool(t, "criu")
	testenv.Tool(t, "cc")
	built := filepath.Join(t.TempDir(), "large.so")
	if output, err := exec.Command("cc", "-shared", "-fPIC", "-Wl,-z,now", "-o", built, "testdata/large_xstate.c", "-ldl").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	large, readErr := os.ReadFile(built)
	help, buildErr := shim.Build(t.Context())
	path, err := locate()
	if err := errors.Join(readErr, buildErr, err); err != nil {
		t.Fatal(err)
	}

	// In front of the shim it sees CRIU's own calls, and the shim mends only the rest.
	unaided := Tool{path: path, preload: [][]byte{large, help}}
	if err := unaided.try(t.Context()); err == nil || !strings.Contains(err.Error(), "Can't set FPU registers") {
		t.Errorf("the trial did not notice: %v", err)
	}
	tool := Tool{path: path, preload: [][]byte{large}}
	if err := tool.prove(t.Context()); err != nil || !tool.Shimmed() {
		t.Errorf("shimmed: %v; %v", tool.Shimmed(), err)
	}
}

func TestOnlyWhatTheServerHoldsIsBlamedOnIt(t *testing.T) {
	for complaint, blamed := range map[string]bool{
		"Can't dump file 5 of that type [20666] (chr 10:200)":      true,
		"inet: Unsupported proto 262 for socket 4c1a":              true,
		"Unknown shit 600 (anon_inode:[io_uring])":                 true,
		"Can't set FPU registers for 1001: Bad address":            false,
		"Can't get 1:16 opt: Operation not supported":              false,
		"page-xfer: Unable to spice data: No space left on device": false,
	} {
		if err := blame(errors.New(complaint)); strings.Contains(err.Error(), "must close") != blamed {
			t.Error(err)
		}
	}
}
