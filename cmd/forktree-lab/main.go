// Command forktree-lab measures forktree and injects faults into it. It runs
// nodes and instances of its own, which have the hooks that production's lack.
package main

import (
	"os"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/lab/labcli"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func main() {
	wasm.RunWorkerIfAsked()
	os.Exit(cli.Run(labcli.Root()))
}
