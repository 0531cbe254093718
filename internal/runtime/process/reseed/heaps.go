package reseed

import "os"

// HeapVariable tells the agent below which --max-old-space-size is forktree's.
const HeapVariable = "FORKTREE_NODE_HEAP_MB"

// YoungBytes is the memory that a clone in Node.js may come to hold because preload.c keeps its young generation from
// shrinking: two halves of 4 MB, and as much for large objects. A server with a small limit has no such floor.
func YoungBytes(memoryLimit int64) int64 {
	if memoryLimit < 256<<20 {
		return 0
	}
	return 3 * 4 << 20
}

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
