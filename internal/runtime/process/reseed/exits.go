package reseed

import "os"

// PythonExits is the entry of PYTHONPATH that keeps a replica from missing a SIGTERM that comes within a finalizer.
const PythonExits = "/" + EchoDir + "/python"

// InstallExits puts that agent in a replica's root folder.
func InstallExits(root *os.Root) error {
	content, err := agents.ReadFile("agents/python/sitecustomize.py")
	if err != nil {
		return err
	}
	return writeForAll(root, PythonExits[1:]+"/sitecustomize.py", content)
}
