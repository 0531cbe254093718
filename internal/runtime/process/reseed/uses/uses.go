// Package uses follows a value through a server's own source, in JavaScript, Python, Ruby or Java,
// to show that it is only logged, compared or put in answers, and so reaches no other host.
//
// It goes by names, and parses nothing but brackets. So it knows a few ways for a value to be
// handed on and a few ends that are harmless, and takes whatever else it meets for a way out.
package uses

import (
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	// largestFile is as in the agents: a larger one is a bundle. The others bound the work.
	largestFile, mostBytes, mostSteps, mostWork, longestHead = 256 << 10, 8 << 20, 4096, 64 << 20, 200
)

var (
	library = regexp.MustCompile(`/(node_modules|vendor|gems|(site|dist)-packages|lib/(python|ruby)[\d.]*)/|/\.|^/(forktree|usr/lib|usr/share)/`)
	maker   = regexp.MustCompile(`^(uuid4|token_\w+|urandom|random|randomUUID|randomBytes|SecureRandom|nanoid|(uuid)?[vV]4|(get)?hostname)$`)

	// A value ends in these calls, and passes through the plain ones into their results.
	logs    = `(^|\.)(print(ln|f)?|puts|console\.\w+|_?(?i:log|logger|logging)(\.\w+)?|std(out|err)\.write|child)`
	answers = `^(res|resp|response|reply)\.[\w.]+|(^|\.)(wfile\.write|send_header|start_response|jsonify|(Json|JSON|Http|HTML)?Response|render(_template(_string)?)?|getResponse(Body|Headers)\.\w+)`
	checks  = `(^|\.)(compare_digest|timingSafeEqual|secure_compare|equals)`
	ending  = regexp.MustCompile(`(` + logs + `|` + answers + `|` + checks + `)$`)
	plain   = regexp.MustCompile(`^(str|repr|len|bytes|dict|String|Buffer\.(from|byteLength)|JSON\.(stringify|generate)|json\.dumps|os\.(getenv|environ\.get)|ENV\.fetch|format|String\.format)?$`)

	assignment  = regexp.MustCompile(`^((?:export |const |let |var |final |static |private |public |protected |String |UUID |byte\[\] )*)(self\.|this\.|@|\$)?(\w+)(\[[^\]]*\])?\s*(?::\s*[\w.\[\]| ]+?\s*)?(?:\+|\|\||\?\?)?=(?:[^=>]|$)`)
	toAnswer    = regexp.MustCompile(`^((res|resp|response)\.[\w.]+(\[[^\]]*\])?|ctx\.body|app\.locals\.\w+) *=`)
	bareCall    = regexp.MustCompile(`(?:^|[=({] *)([\w.]*[\w?!]) +[\w:"'@]`) // Ruby's
	route       = regexp.MustCompile(`@\w+\.(route|get|post|put|delete|patch)\(.*\)\s*$`)
	importing   = regexp.MustCompile(`^((import|from|global|nonlocal) |export \{|(const|let|var) \{[^=]*$|module\.exports = \{[\w\s,:'".]*[{,]\s*$|module\.exports = \{\s*$)`)
	renamed     = regexp.MustCompile(`^(\s*:|\s+as\b)`)
	overwritten = regexp.MustCompile(`^\s*((\|\||\?\?)?=[^=>]|;)`)
	comparison  = regexp.MustCompile(`[=!]= *[\w.]*$`)
	compared    = regexp.MustCompile(`^ *([=!]=|is (not )?None)`)
	receivers   = []string{"self", "cls", "res", "resp", "response"}
)

// A Program is a server's own source. The zero value has none.
type Program struct {
	texts map[string]string
	files map[string]*file
	size  int64
	work  int // bytes that have been looked at, or the like
}

// affords counts work, and gives up on the value once there has been too much.
func (t *trace) affords(work int) bool {
	t.work += work + longestHead
	t.Stays = t.Stays && t.work <= mostWork
	return t.work <= mostWork
}

// Add takes any file of the server's, by its whole path, and keeps those that it needs.
func (p *Program) Add(name string, size int64, contents io.Reader) {
	if languages[path.Ext(name)] == "" || size > largestFile || library.MatchString(name) {
		return
	}
	if p.texts == nil {
		p.texts, p.files = map[string]string{}, map[string]*file{}
	}
	if p.size += size; p.size <= mostBytes {
		text, _ := io.ReadAll(contents) // it is in memory
		p.texts[name] = string(text)
	}
}

func (p *Program) file(name string) *file {
	if p.files[name] == nil {
		p.files[name] = scan(name, p.texts[name])
	}
	return p.files[name]
}

// A Line is in a file, or for Java in a class.
type Line struct {
	File   string
	Number int
}

func (p *Program) find(l Line) *file {
	class, _, _ := strings.Cut(l.File, "$")
	for name := range p.texts {
		if name == l.File || strings.HasSuffix(name, "/"+strings.ReplaceAll(class, ".", "/")+".java") {
			return p.file(name)
		}
	}
	return nil
}

// A Fate is what a program does with an id.
type Fate struct {
	Stays  bool     // every use has been followed to a harmless end
	Shared bool     // it is first put in a variable that outlasts its function
	Exits  []string // the lines at which it was lost sight of
}

// Follow takes the stack at which an id was made, innermost first.
func (p *Program) Follow(stack []Line) Fate {
	f := p.find(stack[0])
	if f == nil || p.size > mostBytes {
		return Fate{}
	}
	t := trace{Program: p, language: f.language, seen: map[word]bool{}, Fate: Fate{Stays: f.balanced}}
	for text, words := range f.words {
		for _, w := range words {
			if w.line == stack[0].Number && maker.MatchString(text) {
				t.visit(w, stack[1:])
			}
		}
	}
	t.Stays = t.Stays && len(t.seen) > 0
	return t.Fate
}

type trace struct {
	*Program
	Fate
	language string
	seen     map[word]bool
	assigned bool
}

func (w word) before() string { return w.file.text[w.statement:w.at] }
func (w word) after() string  { return w.file.text[w.at+len(w.text):] }

func (t *trace) exit(w word) {
	text := w.file.text[strings.LastIndexByte(w.file.text[:w.at], '\n')+1:]
	t.Stays, t.Exits = false, append(t.Exits, text[:upTo(text, "\n")])
}

// visit follows the value outwards from a word, through the calls around it and then its statement.
// callers is what is left of the stack that made it.
func (t *trace) visit(w word, callers []Line) {
	if t.seen[w] || len(t.seen) >= mostSteps || !t.affords(len(w.before())) {
		t.Stays = t.Stays && t.seen[w]
		return
	}
	t.seen[w] = true
	if comparison.MatchString(w.before()) || compared.MatchString(w.after()) {
		return
	}
	for b := w.in; b != nil && !b.block; b = b.outer {
		if ending.MatchString(b.callee) {
			return
		} else if !plain.MatchString(b.callee) && !keyword.MatchString(b.callee) {
			t.pass(w, b.callee)
			return
		}
	}
	before := w.before()
	if call := bareCall.FindStringSubmatch(before + w.text); t.language == "rb" && call != nil {
		if !ending.MatchString(call[1]) {
			t.exit(w)
		}
	} else if to := assignment.FindStringSubmatch(before); to != nil && !strings.Contains(before[len(to[0]):], " = ") {
		t.assign(w, to[3], to[1] != "", to[2] != "", to[4] != "", callers)
	} else if f := w.function; strings.HasPrefix(before, "return ") && f != nil && f.name != "" {
		if !route.MatchString(last(w.file.text[:f.head], longestHead)) {
			t.visitAll(w, t.reads(f.name, nil), callers)
		}
	} else if !toAnswer.MatchString(before) {
		t.exit(w)
	}
}

func (t *trace) assign(w word, variable string, declared, field, element bool, callers []Line) {
	isLocal := declared && !element
	if !w.file.hasBraces() && t.affords(len(w.file.text)/16) {
		isLocal = !element && !regexp.MustCompile(`(global|nonlocal) .*\b`+variable+`\b`).MatchString(w.file.text)
	}
	scope := w.function
	if !isLocal || field {
		scope = nil
	}
	if !t.assigned {
		t.assigned, t.Shared = true, scope == nil && !element
	}
	if !strings.Contains(w.before(), "=>") {
		callers = nil // the variable has other readers than the caller
	}
	t.visitAll(w, t.reads(variable, scope), callers)
}

// visitAll takes those who read what w has been put in. If there are none, a library may.
func (t *trace) visitAll(w word, reads []word, callers []Line) {
	if len(callers) > 0 {
		f := t.find(callers[0])
		reads = slices.DeleteFunc(reads, func(r word) bool { return r.file != f || r.line != callers[0].Number })
		callers = callers[1:]
	}
	if len(reads) == 0 {
		t.exit(w)
	}
	for _, read := range reads {
		t.visit(read, callers)
	}
}

// pass follows a value into every parameter of a function of the program's own.
func (t *trace) pass(w word, callee string) {
	callee = strings.TrimPrefix(strings.TrimPrefix(callee, "self."), "this.")
	found := false
	for _, file := range t.filesWith(callee) {
		for _, f := range file.functions {
			if f.name != callee || f.parameters == "" {
				continue
			}
			found = true
			for _, parameter := range name.FindAllString(f.parameters, -1) {
				if !slices.Contains(receivers, parameter) {
					for _, read := range t.reads(parameter, f) {
						t.visit(read, nil)
					}
				}
			}
		}
	}
	if !found {
		t.exit(w)
	}
}

func (t *trace) filesWith(text string) (files []*file) {
	for name, source := range t.texts {
		if languages[path.Ext(name)] == t.language && t.affords(len(source)/16) && strings.Contains(source, text) {
			files = append(files, t.file(name))
			t.Stays = t.Stays && t.file(name).balanced
		}
	}
	return files
}

// reads returns the places where a name is read: in a function, or if that is nil anywhere.
func (t *trace) reads(variable string, scope *function) (reads []word) {
	var files []*file
	if scope != nil {
		files = append(files, scope.file)
	} else {
		files = t.filesWith(variable)
	}
	for _, f := range files {
		for _, w := range f.words[variable] {
			before, after := w.before(), w.after()
			if !t.affords(len(before) + len(f.functions)) {
				return nil
			}
			isKey := f.language != "py" && strings.HasPrefix(after, ":") && strings.ContainsAny(last(strings.TrimSpace(before), 1), "{,(")
			isHead := slices.ContainsFunc(f.functions, func(g *function) bool { return g.name == variable && g.head == w.statement && w.at < g.start })
			switch {
			case scope != nil && (w.at < scope.start || w.at >= scope.end || f.language != "java" && strings.HasSuffix(before, ".") && !strings.HasSuffix(before, "...")):
			case importing.MatchString(before):
				if renamed.MatchString(after) && !strings.HasPrefix(before, "module") {
					t.exit(w)
				}
			case isKey, isHead, overwritten.MatchString(after) && !strings.Contains(before, "=") && !strings.Contains(before, "return"):
			default:
				reads = append(reads, w)
			}
		}
	}
	return reads
}
