package uses

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// A file is one source, as far as its brackets, quotes and indentation show it.
type file struct {
	text      string
	language  string
	words     map[string][]word
	functions []*function
	balanced  bool // or else it has been misread
}

// A word is one place where a name stands in code, or in braces in a string.
type word struct {
	file            *file
	text            string
	at              int
	statement, line int
	in              *bracket
	function        *function
}

type function struct {
	file              *file
	name, parameters  string // an anonymous one has neither
	head, start, end  int
	indent            int
	enclosingFunction *function
}

type bracket struct {
	callee    string // if it is a call's, without the arguments of calls before it
	block     bool   // it holds statements
	statement int    // that it is in
	function  *function
	outer     *bracket
}

var languages = map[string]string{".js": "js", ".mjs": "js", ".cjs": "js", ".ts": "js", ".py": "py", ".rb": "rb", ".ru": "rb", ".java": "java"}

var (
	calleeBefore = regexp.MustCompile(`[\w$]+(\.[\w$]+|\([^()]*\))*$`)
	arguments    = regexp.MustCompile(`\([^()]*\)`)
	keyword      = regexp.MustCompile(`^(if|for|while|switch|catch|try|synchronized|return|not|and|or|in|else)$`)
	blockHead    = regexp.MustCompile(`(\)|[=-]>|\b(else|try|catch|do|finally|static|throws [\w., ]+))\s*$|^[\w\s]*\bclass\b`)
	functionHead = regexp.MustCompile(`(\w+)\s*(?:=\s*(?:async\s*)?)?\(([^()]*)\)\s*(?:=>\s*|throws [\w., ]+)?$|[=-]>\s*$`)
	defHead      = regexp.MustCompile(`^(?:async )?def (?:self\.)?(\w+) *(?:\(([^()]*)\))?`)
	declaration  = regexp.MustCompile(`^(export )?(const|let|var) `)
	regexLiteral = regexp.MustCompile(`^/(\\.|\[(\\.|[^\]\\\n])*\]|[^/\\\n])+/`)
	interpolated = regexp.MustCompile(`\{[^{}]*`)
	token        = regexp.MustCompile(`[\w.]+\(|\w+`)
	name         = regexp.MustCompile(`\w+`)
)

type scanner struct {
	*file
	at, statement, line int
	in                  *bracket
	function            *function
}

func scan(fileName, text string) *file {
	s := scanner{file: &file{text: text, language: languages[path.Ext(fileName)], words: map[string][]word{}, balanced: true}, statement: -1, line: 1}
	for s.at < len(text) {
		size := s.step(text[s.at:])
		s.line += strings.Count(text[s.at:s.at+size], "\n")
		s.at += size
	}
	s.balanced = s.balanced && s.in == nil
	return s.file
}

func (f *file) hasBraces() bool { return f.language == "js" || f.language == "java" }

// step returns how many bytes it has taken, and at least one.
func (s *scanner) step(rest string) int {
	c, outermost := rest[0], s.in == nil || s.in.block
	switch {
	case c == '\n' && outermost && s.language != "java", c == ';' && outermost:
		s.statement = -1
		return 1
	case c <= ' ':
		return 1
	case s.hasBraces() && strings.HasPrefix(rest, "/*"):
		return min(upTo(rest, "*/")+2, len(rest))
	case s.hasBraces() && strings.HasPrefix(rest, "//"), !s.hasBraces() && c == '#' && !(s.language == "rb" && strings.HasPrefix(rest, "#{")):
		return upTo(rest, "\n")
	}
	if s.statement < 0 {
		s.begin()
	}
	switch head := s.text[s.statement:s.at]; {
	case isLetter(c):
		text := name.FindString(rest)
		s.add(text, s.at, s.in)
		return len(text)
	case c == '"' || c == '\'' || c == '`':
		return s.quoted(rest)
	case c == '/' && s.language != "py" && strings.ContainsAny(last(strings.TrimSpace(head), 1), "(,=:[!&|?~"):
		return max(len(regexLiteral.FindString(rest[:min(len(rest), longestHead)])), 1)
	case c == '(' || c == '[' || c == '{':
		s.open(c, last(head, longestHead))
	case c == ')' || c == ']' || c == '}':
		s.close()
	case outermost && (c == ',' && declaration.MatchString(head) || c == ':' && s.language == "py" && defHead.MatchString(head)):
		s.statement = -1
	}
	return 1
}

// begin begins a statement. In a language without braces that may end functions, and begin one.
func (s *scanner) begin() {
	s.statement = s.at
	margin := last(s.text[:s.at], longestHead)
	margin = margin[strings.LastIndexByte(margin, '\n')+1:]
	if s.hasBraces() || strings.TrimSpace(margin) != "" {
		return
	}
	for s.function != nil && len(margin) <= s.function.indent {
		s.function.end, s.function = s.at, s.function.enclosingFunction
	}
	if head := defHead.FindStringSubmatch(s.text[s.at:]); head != nil {
		s.enter(head[1], head[2], s.at+len(head[0]), len(margin))
	}
}

func (s *scanner) enter(name, parameters string, start, indent int) {
	s.function = &function{s.file, name, parameters, s.statement, start, len(s.text), indent, s.function}
	s.functions = append(s.functions, s.function)
}

func (s *scanner) open(c byte, head string) {
	s.in = &bracket{statement: s.statement, function: s.function, outer: s.in}
	if c == '(' {
		s.in.callee = arguments.ReplaceAllString(calleeBefore.FindString(head), "")
		if s.in.callee == "" && strings.ContainsAny(last(head, 1), "].") {
			s.in.callee = "?"
		}
	} else if c == '{' && s.hasBraces() && blockHead.MatchString(head) {
		if parts := functionHead.FindStringSubmatch(head); parts != nil && slices.Contains([]string{"function", "async"}, parts[1]) {
			s.enter("", "", s.at, 0)
		} else if parts != nil && !keyword.MatchString(parts[1]) {
			s.enter(parts[1], parts[2], s.at, 0)
		}
		s.in.block, s.statement = true, -1
	}
}

func (s *scanner) close() {
	b := s.in
	if b == nil {
		s.balanced = false
		return
	}
	if s.function != b.function {
		s.function.end = s.at
	}
	s.in, s.statement, s.function = b.outer, b.statement, b.function
	if b.block && (s.in == nil || s.in.block) {
		s.statement = -1
	}
}

// quoted takes a string. A call in its braces counts as one around all that follows there.
func (s *scanner) quoted(rest string) int {
	quote := rest[:1]
	if strings.HasPrefix(rest, strings.Repeat(quote, 3)) {
		quote = rest[:3]
	}
	end := len(quote)
	for ; end < len(rest) && !strings.HasPrefix(rest[end:], quote); end++ {
		if rest[end] == '\\' {
			end++
		}
	}
	s.balanced = s.balanced && end < len(rest)
	end = min(end+len(quote), len(rest))
	for _, part := range interpolated.FindAllStringIndex(rest[:end], -1) {
		in, code := s.in, rest[part[0]:part[1]]
		for _, place := range token.FindAllStringIndex(code, -1) {
			text := code[place[0]:place[1]]
			for _, w := range name.FindAllStringIndex(text, -1) {
				s.add(text[w[0]:w[1]], s.at+part[0]+place[0]+w[0], in)
			}
			if callee, called := strings.CutSuffix(text, "("); called {
				in = &bracket{callee: callee, outer: in}
			}
		}
	}
	return end
}

func (s *scanner) add(text string, at int, in *bracket) {
	s.words[text] = append(s.words[text], word{s.file, text, at, s.statement, s.line, in, s.function})
}

func isLetter(c byte) bool {
	return c == '_' || 'a' <= c|' ' && c|' ' <= 'z' || '0' <= c && c <= '9'
}

func upTo(text, end string) int {
	before, _, _ := strings.Cut(text, end)
	return len(before)
}

func last(text string, size int) string { return text[max(len(text)-size, 0):] }
