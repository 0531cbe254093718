package scenario

import (
	"cmp"
	"errors"
	"slices"
)

// A Runtime picks one of the checkout's versions, which meet one specification. The
// zero value means RuntimeWasm. A pointer to one is a flag's value.
type Runtime string

const (
	RuntimeWasm Runtime = "wasm"
	RuntimeNode Runtime = "node"
	RuntimeJava Runtime = "java"
)

func (r Runtime) String() string { return string(cmp.Or(r, RuntimeWasm)) }
func (r Runtime) Type() string   { return "name" }

func (r *Runtime) Set(text string) error {
	switch *r = Runtime(text); *r {
	case RuntimeWasm, RuntimeNode, RuntimeJava:
	case "process": // 0.1's name
		*r = RuntimeNode
	default:
		return errors.New("choose from wasm, node and java")
	}
	return nil
}

// IsServer reports whether this version is an ordinary server, which needs root and CRIU.
func (r Runtime) IsServer() bool { return r == RuntimeNode || r == RuntimeJava }

// Folder returns this version's, which lies beside that of the WebAssembly one.
func (r Runtime) Folder(wasm string) string {
	if r.IsServer() {
		return wasm + "-" + string(r)
	}
	return wasm
}

// Runtimes lists those of the functions, each once.
func (s *Scenario) Runtimes() (runtimes []Runtime) {
	for _, f := range s.Functions {
		if !slices.Contains(runtimes, f.Runtime) {
			runtimes = append(runtimes, f.Runtime)
		}
	}
	return runtimes
}
