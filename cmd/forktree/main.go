// Command forktree absorbs traffic spikes by cloning warm function instances
// across machines. It is the client, the node and each instance.
package main

import (
	"os"

	"github.com/forktree/forktree/internal/cli"
	"github.com/forktree/forktree/internal/runtime/wasm"
)

func main() {
	wasm.RunWorkerIfAsked()
	os.Exit(cli.Run(cli.Root()))
}
