package reseed

import (
	_ "embed"
	"fmt"
	"os"
	"regexp"
)

// PythonExits is the entry of PYTHONPATH that keeps a replica from missing a SIGTERM that comes within a finalizer.
// It also keeps half an answer of a failed handler from looking whole.
const PythonExits = "/" + EchoDir + "/python"

var pythonProgram = regexp.MustCompile(`(^|/)(python[0-9.]*|gunicorn|uvicorn|flask|waitress-serve)$`)

// StartsPython reports whether a command may be given PythonExits, which the agent takes out of the environment again.
// Any other would see it first, and a script may set PYTHONPATH only where that is unset.
func StartsPython(argv []string) bool { return len(argv) > 0 && pythonProgram.MatchString(argv[0]) }

// InstallExits puts that agent in a replica's root folder.
func InstallExits(root *os.Root) error {
	for _, name := range []string{"sitecustomize.py", "forktree_exits.py", "forktree_answers.py", "forktree_imports.py"} {
		content, err := agents.ReadFile("agents/python/" + name)
		if err != nil {
			return err
		}
		if err := writeForAll(root, PythonExits[1:]+"/"+name, content); err != nil {
			return err
		}
	}
	return nil
}

//go:embed agents/python/forktree_exits.py
var exitsAgent []byte

// PythonSignal returns that agent as an ending for the module signal, which a server imports to set its handler.
// So it needs no variable, and reaches a Python that a script starts or that ignores its environment.
func PythonSignal() string { return fmt.Sprintf("\nexec(%+q, {})\n", exitsAgent) }
