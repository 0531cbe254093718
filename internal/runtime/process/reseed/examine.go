package reseed

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/preflight"
)

// A source is a kind of generator, as a file that a process maps shows it.
type source struct {
	// renewedWith is the file that the process maps too if the source is renewed, or "" if it never is.
	renewedWith  string
	what, advice string
	isRuntime    bool // it stands for a language's standard generators, so a process must have it renewed
}

// These stand in the place of renewedWith: where what is a name for shared_generators, and where nothing is needed.
const refused, itself = "refused", "itself"

func refusedSource(name, advice string) source {
	return source{renewedWith: refused, what: name, advice: advice}
}

const (
	keepEnvironment = "start it from a dynamically linked program, without clearing LD_PRELOAD or setting " + Switch
	goAdvice        = "that is harmless if libraries only use them for pauses, but take ids and tokens from crypto/rand"
	useHook         = "seed it again in an after_clone hook"
)

// byExport tells a source by a symbol that its file exports.
var byExport = map[string]source{
	"RAND_set_rand_method": {library, "OpenSSL's generators, and so TLS keys", keepEnvironment, false},
	"PyInit_mtrand": {"", "a generator of NumPy's that the program makes other than by default_rng",
		"if requests draw from one, " + useHook, false},

	// This is node::Start. Bun and Deno export the interface for addons too.
	"_ZN4node5StartEiPPc": {activeMark, "Node.js's Math.random, randomUUID and randomInt",
		keepEnvironment + ", and without --no-addons or --permission", true},
	"Py_Initialize": {activeMark, "Python's module random", keepEnvironment + ", in version 3.8 or later, and without -E, -I or -S", true},
	"JNI_GetCreatedJavaVMs": {activeMark, "Java's generators",
		keepEnvironment + ", with the launcher java and the module java.instrument", true},
	"perl_parse":        {activeMark, "Perl's rand", keepEnvironment + ", and without -T", true},
	"ruby_init":         {activeMark, "Ruby's rand, sample and shuffle", keepEnvironment, true},
	"php_mt_srand":      {library, "PHP's mt_rand", keepEnvironment, true},
	"tsrm_get_ls_cache": {"", "the mt_rand of a thread-safe PHP", "use a build of PHP that is not thread-safe", true},
}

var hiddenOpenSSL = source{what: "a private copy of OpenSSL, for keys and padding", advice: "build it against a shared OpenSSL"}

// goRuntime needs no agent. crypto/rand keeps its state where a clone does not inherit it, and math/rand is judged by its use.
var goRuntime = source{renewedWith: itself, isRuntime: true}

// goDraws matches, in a Go program's table of function names, those that draw
// from the runtime's generators. Only a change to its memory could renew them.
var goDraws = regexp.MustCompile(`math/rand(/v2)?\.((Int|Uint|Float|NormFloat|ExpFloat)\w*|N\[[^\x00]*|Perm|Shuffle|Read)\x00`)

// A Server is one that has just been checkpointed.
type Server struct {
	Proc     string // its /proc, where its processes still are
	PIDs     []int
	Name     func(string) string // turns the name that /proc has for a file into the server's
	Memory   io.ReaderAt         // the snapshot's
	Function manifest.Function
}

// Examine looks for generators that clones will share. It refuses a runtime whose generators are not renewed, and
// the libraries that the server is likely to make ids with, each as a preflight.Finding. It warns of the others.
func Examine(server Server, warn func(string)) error {
	e := examination{Server: server, problems: map[string]string{}, known: map[string][]source{}, budget: maxExamined}
	failures := []error{examineSenders(server, e.refuseLibrary), examineMemory(server.Memory, e.warn, e.refuseLibrary)}
	for _, pid := range server.PIDs {
		failures = append(failures, e.examineProcess(pid))
	}
	if e.problems[threadRng] != "" && !linksThreadRng(server) {
		delete(e.problems, threadRng)
	}
	for _, warning := range slices.Compact(slices.Sorted(slices.Values(e.warnings))) {
		warn(warning)
	}
	var findings []error
	for _, name := range slices.Sorted(maps.Keys(e.problems)) {
		if listed := server.Function.SharedGenerators; !slices.Contains(listed, name) {
			findings = append(findings, preflight.Finding{
				Problem: e.problems[name], Condition: "Once that is done, or if the values may repeat",
				Key: "shared_generators", Values: append(slices.Clone(listed), name),
			})
		}
	}
	return preflight.Join(append(findings, failures...)...)
}

type examination struct {
	Server
	warnings []string
	problems map[string]string   // by the name that shared_generators would have
	known    map[string][]source // by file
	budget   int64               // the bytes of files that may still be read
}

func (e *examination) warn(warning string) { e.warnings = append(e.warnings, warning) }

func (e *examination) refuseLibrary(name, advice string) {
	e.problems[name] = fmt.Sprintf("the server uses %s, whose ids repeat across clones: %s.", name, advice)
}

func (e *examination) examineProcess(pid int) error {
	folder := fmt.Sprintf("%s/%d/", e.Proc, pid)
	executable, err := os.Readlink(folder + "exe")
	if err != nil {
		return err
	}
	mapped, code, err := e.mappedFiles(folder)
	if err != nil {
		return err
	}
	var all []source
	for name, link := range code {
		if _, done := e.known[name]; !done {
			e.known[name] = sourcesIn(link, &e.budget, e.Function.AfterClone != "")
		}
		for _, s := range e.known[name] {
			switch {
			case s == goRuntime && name != e.Name(executable): // a library in Go says nothing about its program
			case s.isRuntime:
				all = append(all, s)
			case senderAdvice[s.what] != "" && len(e.Function.ReachableHosts()) == 0: // it can send nothing
			case s.renewedWith == refused:
				e.refuseLibrary(s.what, s.advice)
			case !mapped[s.renewedWith]:
				e.warn(fmt.Sprintf("every clone draws the same numbers from %s (in %s); %s", s.what, name, s.advice))
			}
		}
	}
	slices.SortFunc(all, func(a, b source) int { return strings.Compare(a.what, b.what) })
	name := path.Base(strings.TrimSuffix(executable, " (deleted)"))
	if problem := judgeRuntime(name, all, mapped); problem != "" {
		e.problems[name] = problem
	}
	return nil
}

// mappedFiles takes a process's folder in /proc. For each file whose code the process can
// run it also returns a link to the mapping's own file, since a path could lead the node anywhere.
func (e *examination) mappedFiles(folder string) (mapped map[string]bool, code map[string]string, err error) {
	areas, err := os.ReadFile(folder + "maps")
	mapped, code = map[string]bool{}, map[string]string{}
	for line := range strings.Lines(string(areas)) {
		at := strings.IndexByte(line, '/')
		if at < 0 {
			continue
		}
		var start, end uint64
		var access string
		fmt.Sscanf(line, "%x-%x %s", &start, &end, &access)
		name := e.Name(strings.TrimSpace(line[at:]))
		mapped[name] = true
		if strings.Contains(access, "x") {
			code[name] = fmt.Sprintf("%smap_files/%x-%x", folder, start, end)
		}
	}
	return mapped, code, err
}

// sourcesIn finds nothing in a file that is not a sound program or library.
func sourcesIn(path string, budget *int64, hooked bool) (found []source) {
	file := openProgram(path, budget)
	if file == nil {
		return nil
	}
	defer file.close()
	var seeds, replaceable bool
	for name, defined := range file.symbols {
		if !defined {
			seeds = seeds || name == "getentropy"
		} else if s, ok := byExport[name]; ok && !slices.Contains(found, s) {
			found, replaceable = append(found, s), replaceable || name == "RAND_set_rand_method"
		}
	}
	if seeds && !replaceable && bytes.Contains(file.section(".rodata"), []byte("CTR-DRBG")) {
		found = append(found, hiddenOpenSSL)
	}
	table := file.section(".gopclntab")
	if len(table) > 0 {
		found = append(found, goRuntime)
	}
	for library, advice := range preflight.IDMakersIn(table) {
		found = append(found, refusedSource(library, advice))
	}
	for _, name := range ownGoGenerators(table, file.section(".go.buildinfo"), func() []byte { return file.section(".text") }) {
		if name != "math/rand" || !hooked || !bytes.Contains(table, []byte("math/rand.Seed\x00")) {
			found = append(found, refusedSource(name, "its generators are in the snapshot; take ids and tokens from crypto/rand"))
		}
	}
	return slices.Concat(found, goSenders(table), goSources(table, hooked))
}

func goSources(names []byte, hooked bool) (found []source) {
	const most = 1000 // far more than the packages have
	reseeds := hooked && bytes.Contains(names, []byte("math/rand.Seed\x00"))
	for _, draw := range goDraws.FindAllSubmatch(names, most) {
		if len(draw[1]) > 0 {
			found = append(found, source{what: "the functions of Go's math/rand/v2", advice: goAdvice})
		} else if !reseeds {
			found = append(found, source{what: "the functions of Go's math/rand", advice: goAdvice + ", or " + useHook})
		}
	}
	return found
}
