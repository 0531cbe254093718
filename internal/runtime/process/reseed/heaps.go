package reseed

import "os"

// HeapVariable tells the agent below which --max-old-space-size is forktree's.
const HeapVariable = "FORKTREE_NODE_HEAP_MB"

// NodeHeaps is the option that lets the worker threads of a replica in Node.js have the limits that they ask for.
const NodeHeaps = "--require /" + EchoDir + "/heaps.cjs"

// InstallHeaps puts that agent in a replica's root folder.
func InstallHeaps(root *os.Root) error {
	content, err := agents.ReadFile("agents/heaps.cjs")
	if err != nil {
		return err
	}
	return writeForAll(root, EchoDir+"/heaps.cjs", content)
}
