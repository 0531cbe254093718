// Command forktree absorbs traffic spikes by cloning warm function instances
// across machines. It is the client, the node, each instance and the lab.
package main

import (
	"os"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/lab/labcli"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func main() {
	wasm.RunWorkerIfAsked()
	os.Exit(cli.Main(labcli.Commands()...))
}
