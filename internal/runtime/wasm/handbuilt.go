package wasm

import (
	"bytes"
	"debug/gosym"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/wasm/rewrite"
)

// checkHandBuilt refuses a Go module that was built without package gopatch, if it
// uses something that only those patches make differ between its instances.
func checkHandBuilt(fn manifest.Function, module []byte) error {
	segments, err := rewrite.Data(module)
	if err != nil || bytes.Contains(module, []byte(buildMark)) {
		return err
	}
	if use := sharedUse(module, laidOut(segments), fn.Cloned()); use != "" {
		return fmt.Errorf("%s, which would be the same in every instance, because plain `go build` made the module; "+
			"build it with `forktree build`", use)
	}
	return nil
}

// laidOut returns the start of a module's memory, where Go has its tables and strings.
func laidOut(segments []rewrite.Segment) (memory []byte) {
	const most = 256 << 20
	for _, segment := range segments {
		if end := int(segment.Offset) + len(segment.Bytes); end <= most {
			memory = append(memory, make([]byte, max(end-len(memory), 0))...)
			copy(memory[segment.Offset:], segment.Bytes)
		}
	}
	return memory
}

var hostName = regexp.MustCompile("wasip1")

// sharedUse returns nothing for a module that is not Go's. Only clones share generators.
func sharedUse(module, memory []byte, cloned bool) string {
	bodies, first, _ := rewrite.Bodies(module)
	names := goFunctions(memory)
	if len(names) == 0 || len(names) > len(bodies) {
		return ""
	}
	// NewPCG is always inlined, and the standard library has no use for it.
	if cloned && preflight.HasFunction(memory, "math/rand/v2.NewPCG") {
		return "the program seeds a generator with rand.NewPCG"
	}
	type sign struct {
		code []byte
		use  string
	}
	var signs []sign
	for i, name := range names {
		switch name {
		case "math/rand.(*rngSource).Seed", "internal/chacha8rand.(*State).Init":
			if cloned {
				signs = append(signs, sign{rewrite.GoCall(first + i), "seeds a generator"})
			}
		case "os.Hostname":
			signs = append(signs, sign{rewrite.GoCall(first + i), "reads os.Hostname"})
		}
	}
	// The compiler folds the host name into a load of the string that is also runtime.GOOS.
	for _, at := range hostName.FindAllIndex(memory, -1) {
		signs = append(signs, sign{rewrite.Load(int64(at[0])), "reads os.Hostname or runtime.GOOS"})
	}
	for i, name := range names {
		if isStandard(name) {
			continue
		}
		if found := slices.IndexFunc(signs, func(s sign) bool { return bytes.Contains(bodies[i], s.code) }); found >= 0 {
			return name + " " + signs[found].use
		}
	}
	return ""
}

// goFunctions returns the names of a Go module's functions, in the order of their code.
func goFunctions(memory []byte) (names []string) {
	const tableHeader = "\xf1\xff\xff\xff\x00\x00\x01\x08"
	at := bytes.Index(memory, []byte(tableHeader))
	if at < 0 {
		return nil
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(memory[at:], 0))
	if err != nil {
		return nil
	}
	for _, function := range table.Funcs {
		names = append(names, function.Name)
	}
	return names
}

// isStandard reports whether a function is in one of the standard packages that name
// the system or seed a generator for purposes of their own.
func isStandard(function string) bool {
	end := strings.IndexAny(function, "./")
	return slices.Contains([]string{"crypto", "internal", "math", "net", "os", "runtime", "syscall", "testing", "vendor"}, function[:max(end, 0)])
}
