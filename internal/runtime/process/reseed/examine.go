package reseed

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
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
}

const (
	keepEnvironment = "start it without clearing LD_PRELOAD, from a dynamically linked program"
	goAdvice        = "that is harmless if libraries only use them for pauses, but take ids and tokens from crypto/rand"
	// These stand in the place of renewedWith where what is a name for shared_generators, or for repeating_jobs.
	// A scheduler is no generator, but is found as one is: a deploy can move the date for a Go program only on x86-64.
	refused, scheduler = "refused", "scheduler"
	useHook            = "seed it again in an after_clone hook"
)

// byExport tells a source by a symbol that its file exports.
var byExport = map[string]source{
	"RAND_set_rand_method":  {library, "OpenSSL's generators, and so TLS keys", keepEnvironment},
	"napi_get_node_version": {activeMark, "Node.js's Math.random, randomUUID and randomInt", keepEnvironment},
	"Py_Initialize":         {activeMark, "Python's module random", keepEnvironment + ", in version 3.8 or later, and without -E, -I or -S"},
	"JNI_GetCreatedJavaVMs": {activeMark, "Java's generators", keepEnvironment + ", with the launcher java and the module java.instrument"},
	"PyInit_mtrand":         {"", "a generator of NumPy's that the program makes other than by default_rng", "if requests draw from one, " + useHook},
	"perl_parse":            {activeMark, "Perl's rand", keepEnvironment},
	"ruby_init":             {activeMark, "Ruby's rand, sample and shuffle", keepEnvironment},
}

var hiddenOpenSSL = source{"", "a private copy of OpenSSL, for keys and padding", "build it against a shared OpenSSL"}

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

// Examine looks for generators that clones will share. It refuses those that the server is
// likely to make ids with, and warns of the others.
func Examine(server Server, warn func(string)) error {
	var warnings []string
	note := func(warning string) { warnings = append(warnings, warning) }
	shared := map[string]string{}
	refuse := func(name, advice string) {
		if !slices.Contains(server.Function.SharedGenerators, name) {
			shared[name] = advice
		}
	}
	err := errors.Join(examineSenders(server, refuse), examineFiles(server, note, refuse), examineMemory(server.Memory, note, refuse))
	if shared[threadRng] != "" && !linksThreadRng(server) {
		delete(shared, threadRng)
	}
	slices.Sort(warnings)
	for _, warning := range slices.Compact(warnings) {
		warn(warning)
	}
	if err != nil || len(shared) == 0 {
		return err
	}
	var text strings.Builder
	names := slices.Sorted(maps.Keys(shared))
	for _, name := range names {
		fmt.Fprintf(&text, "the server uses %s, whose ids repeat across clones: %s.\n", name, shared[name])
	}
	return errors.New(text.String() + preflight.Excuse("Once that is done, or if the values may repeat", "shared_generators", server.Function.SharedGenerators, names...))
}

func examineFiles(server Server, warn func(string), refuse func(name, advice string)) error {
	known, budget := map[string][]source{}, int64(maxExamined)
	for _, pid := range server.PIDs {
		areas, err := os.ReadFile(fmt.Sprintf("%s/%d/maps", server.Proc, pid))
		if err != nil {
			return err
		}
		mapped := map[string]bool{}
		for line := range strings.Lines(string(areas)) {
			if at := strings.IndexByte(line, '/'); at >= 0 {
				mapped[server.Name(strings.TrimSpace(line[at:]))] = true
			}
		}
		for line := range strings.Lines(string(areas)) {
			var start, end uint64
			var access string
			at := strings.IndexByte(line, '/')
			if fmt.Sscanf(line, "%x-%x %s", &start, &end, &access); at < 0 || !strings.Contains(access, "x") {
				continue
			}
			name := server.Name(strings.TrimSpace(line[at:]))
			if _, done := known[name]; !done {
				// The node opens a mapping's own file, since a path could lead it anywhere.
				known[name] = sourcesIn(fmt.Sprintf("%s/%d/map_files/%x-%x", server.Proc, pid, start, end), &budget, server.Function.AfterClone != "")
			}
			for _, s := range known[name] {
				switch fn := server.Function; {
				case senderAdvice[s.what] != "" && len(fn.AllowHosts) == 0: // it can send nothing
				case s.renewedWith == refused:
					refuse(s.what, s.advice)
				case s.renewedWith == scheduler:
					if len(fn.AllowHosts) > 0 && !slices.Contains(fn.RepeatingJobs, s.what) {
						return fmt.Errorf("the server uses %s, and every clone that is made after a job's time would run that job again. Run such jobs in a program of their own.\n%s", s.what,
							preflight.Excuse("If they may repeat, or are scheduled in the after_clone hook", "repeating_jobs", fn.RepeatingJobs, s.what))
					}
				case !mapped[s.renewedWith]:
					warn(fmt.Sprintf("every clone draws the same numbers from %s (in %s); %s", s.what, name, s.advice))
				}
			}
		}
	}
	return nil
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
			found, replaceable = append(found, s), replaceable || s.renewedWith == library
		}
	}
	if seeds && !replaceable && bytes.Contains(file.section(".rodata"), []byte("CTR-DRBG")) {
		found = append(found, hiddenOpenSSL)
	}
	table := file.section(".gopclntab")
	for library, advice := range preflight.IDMakersIn(table) {
		found = append(found, source{refused, library, advice})
	}
	for _, library := range preflight.SchedulersIn(table) {
		found = append(found, source{scheduler, library, ""})
	}
	for _, name := range ownGoGenerators(table, file.section(".go.buildinfo"), func() []byte { return file.section(".text") }) {
		if name != "math/rand" || !hooked || !bytes.Contains(table, []byte("math/rand.Seed\x00")) {
			found = append(found, source{refused, name, "its generators are in the snapshot; take ids and tokens from crypto/rand"})
		}
	}
	return slices.Concat(found, goSenders(table), goSources(table, hooked))
}

func goSources(names []byte, hooked bool) (found []source) {
	const most = 1000 // far more than the packages have
	reseeds := hooked && bytes.Contains(names, []byte("math/rand.Seed\x00"))
	for _, draw := range goDraws.FindAllSubmatch(names, most) {
		if len(draw[1]) > 0 {
			found = append(found, source{"", "the functions of Go's math/rand/v2", goAdvice})
		} else if !reseeds {
			found = append(found, source{"", "the functions of Go's math/rand", goAdvice + ", or " + useHook})
		}
	}
	return found
}
