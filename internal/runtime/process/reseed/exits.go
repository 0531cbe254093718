package reseed

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"regexp"
)

// PythonExits is the entry of PYTHONPATH that keeps a replica from missing a SIGTERM that comes within a finalizer.
const PythonExits = "/" + EchoDir + "/python"

var pythonProgram = regexp.MustCompile(`(^|/)(python[0-9.]*|gunicorn|uvicorn|flask|waitress-serve)$`)

// StartsPython reports whether a command may be given PythonExits, which the agent takes out of the environment again.
// Any other would see it first, and a script may set PYTHONPATH only where that is unset.
func StartsPython(argv []string) bool { return len(argv) > 0 && pythonProgram.MatchString(argv[0]) }

// InstallExits puts that agent in a replica's root folder.
func InstallExits(root *os.Root) error {
	content, err := agents.ReadFile("agents/python/sitecustomize.py")
	if err != nil {
		return err
	}
	return errors.Join(writeForAll(root, PythonExits[1:]+"/sitecustomize.py", content), writeForAll(root, PythonExits[1:]+"/forktree_exits.py", exitsAgent))
}

//go:embed agents/python/forktree_exits.py
var exitsAgent []byte

// PythonSignal returns that agent as an ending for the module signal, which a server imports to set its handler.
// So it needs no variable, and reaches a Python that a script starts or that ignores its environment.
func PythonSignal() string { return fmt.Sprintf("\nexec(%+q, {})\n", exitsAgent) }
