package reseed

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/preflight"
)

// A source is a kind of generator, as a file that a process maps shows it.
type source struct {
	// renewedWith is the file that the process maps too if the source is renewed, or "" if it never is.
	renewedWith  string
	what, advice string
}

const (
	keepEnvironment = "start it without clearing LD_PRELOAD, from a dynamically linked program"
	// Which of its packages call the functions cannot be told from their names.
	goAdvice = "that is harmless if only Go's own packages use them, but take ids and tokens from crypto/rand"
	useHook  = "seed it again in an after_clone hook"
)

// byExport tells a source by a symbol that its file exports.
var byExport = map[string]source{
	"RAND_set_rand_method":  {library, "OpenSSL's generators, and so TLS keys", keepEnvironment},
	"napi_get_node_version": {activeMark, "Node.js's Math.random, randomUUID and randomInt", keepEnvironment},
	"Py_Initialize":         {activeMark, "Python's module random", keepEnvironment + ", in version 3.8 or later, and without -E, -I or -S"},
	"JNI_GetCreatedJavaVMs": {activeMark, "Java's generators", keepEnvironment + ", with the launcher java and the module java.instrument"},
	"PyInit_mtrand":         {"", "NumPy's generators", "if requests draw from one, " + useHook},
	"ruby_init":             {"", "Ruby's rand, sample and shuffle", "use SecureRandom, or call srand in an after_clone hook"},
}

var hiddenOpenSSL = source{"", "a private copy of OpenSSL, for keys and padding", "build it against a shared OpenSSL"}

// goDraws matches, in a Go program's table of function names, those that draw
// from the runtime's generators. Only a change to its memory could renew them.
var goDraws = regexp.MustCompile(`math/rand(/v2)?\.((Int|Uint|Float|NormFloat|ExpFloat)\w*|N\[[^\x00]*|Perm|Shuffle|Read)\x00`)

// A Server is one that has just been checkpointed.
type Server struct {
	Proc   string // its /proc, where its processes still are
	PIDs   []int
	Name   func(string) string // turns the name that /proc has for a file into the server's
	Memory io.ReaderAt         // the snapshot's
	Hooked bool                // it has an after-clone hook
}

// Examine warns of each generator that it finds, and that clones will share.
func Examine(server Server, warn func(string)) error {
	var warnings []string
	note := func(warning string) { warnings = append(warnings, warning) }
	err := errors.Join(examineFiles(server, note), examineMemory(server.Memory, note))
	slices.Sort(warnings)
	for _, warning := range slices.Compact(warnings) {
		warn(warning)
	}
	return err
}

func examineFiles(server Server, warn func(string)) error {
	known := map[string][]source{}
	for _, pid := range server.PIDs {
		maps, err := os.ReadFile(fmt.Sprintf("%s/%d/maps", server.Proc, pid))
		if err != nil {
			return err
		}
		mapped := map[string]bool{}
		for line := range strings.Lines(string(maps)) {
			if at := strings.IndexByte(line, '/'); at >= 0 {
				mapped[server.Name(strings.TrimSpace(line[at:]))] = true
			}
		}
		for line := range strings.Lines(string(maps)) {
			var start, end uint64
			var access string
			at := strings.IndexByte(line, '/')
			if fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); at < 0 || !strings.Contains(access, "x") {
				continue
			}
			name := server.Name(strings.TrimSpace(line[at:]))
			if _, done := known[name]; !done {
				// The node opens a mapping's own file, since a path could lead it anywhere.
				known[name] = sourcesIn(fmt.Sprintf("%s/%d/map_files/%x-%x", server.Proc, pid, start, end), server.Hooked, warn)
			}
			for _, s := range known[name] {
				if !mapped[s.renewedWith] {
					warn(fmt.Sprintf("every clone draws the same numbers from %s (in %s); %s", s.what, name, s.advice))
				}
			}
		}
	}
	return nil
}

// sourcesIn finds nothing in a file that is not a sound program or library.
func sourcesIn(path string, hooked bool, warn func(string)) (found []source) {
	defer func() { _ = recover() }() // package elf may panic on a hostile file
	file, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	symbols, _ := file.DynamicSymbols()
	var seeds, replaceable bool
	for _, symbol := range symbols {
		if symbol.Section == elf.SHN_UNDEF {
			seeds = seeds || symbol.Name == "getentropy"
		} else if s, ok := byExport[symbol.Name]; ok {
			found, replaceable = append(found, s), replaceable || s.renewedWith == library
		}
	}
	if seeds && !replaceable && bytes.Contains(section(file, ".rodata"), []byte("CTR-DRBG")) {
		found = append(found, hiddenOpenSSL)
	}
	preflight.WarnOfLibraries(section(file, ".go.buildinfo"), warn)
	return append(found, goSources(section(file, ".gopclntab"), hooked)...)
}

func goSources(names []byte, hooked bool) (found []source) {
	reseeds := hooked && bytes.Contains(names, []byte("math/rand.Seed\x00"))
	for _, draw := range goDraws.FindAllSubmatch(names, -1) {
		if len(draw[1]) > 0 {
			found = append(found, source{"", "the functions of Go's math/rand/v2", goAdvice})
		} else if !reseeds {
			found = append(found, source{"", "the functions of Go's math/rand", goAdvice + ", or " + useHook})
		}
	}
	return found
}

// section returns the start of the one whose name ends in suffix.
func section(file *elf.File, suffix string) []byte {
	const most = 64 << 20 // bytes; the file is the function's, and may claim any size
	for _, s := range file.Sections {
		if strings.HasSuffix(s.Name, suffix) {
			content, _ := io.ReadAll(io.LimitReader(s.Open(), most))
			return content
		}
	}
	return nil
}
