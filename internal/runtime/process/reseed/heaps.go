package reseed

import "os"

// HeapVariable tells the agent below which --max-old-space-size is forktree's.
const HeapVariable = "FORKTREE_NODE_HEAP_MB"

// NodeHeaps is the option that lets the worker threads of a replica in Node.js have the limits that they ask for.
const NodeHeaps = "--require /" + EchoDir + "/heaps.cjs"

// InstallHeaps puts that agent in a replica's root folder, with the one for uploads, which it loads.
func InstallHeaps(root *os.Root) error {
	for _, name := range []string{"heaps.cjs", "uploads.cjs"} {
		content, err := agents.ReadFile("agents/" + name)
		if err == nil {
			err = writeForAll(root, EchoDir+"/"+name, content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
