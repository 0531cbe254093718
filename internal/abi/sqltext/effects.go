package sqltext

import (
	"slices"
	"strings"
)

// A Command is a kind of statement.
type Command int

// The kinds that matter to whoever shares a session.
const (
	Other  Command = iota
	Begin          // after it a transaction is open, and may have lost its local settings
	End            // after it none is
	Reset          // of settings
	Copy           // which has a protocol of its own
	Listen         // whose notifications arrive only between transactions
)

var commands = map[string]Command{
	"begin": Begin, "start": Begin, "commit": End, "end": End, "rollback": End, "abort": End,
	"reset": Reset, "copy": Copy, "listen": Listen,
}

// Commands returns the kind of each statement in text.
func Commands(text string) (found []Command) {
	if text = strings.TrimSpace(text); strings.Contains(text, ";") || strings.HasPrefix(text, "--") || strings.HasPrefix(text, "/*") {
		text = codeOf(strings.ToLower(text))
	}
	for statement := range strings.SplitSeq(text, ";") {
		for word := range strings.FieldsFuncSeq(statement, func(r rune) bool { return r < 'A' }) {
			found = append(found, commandOf(strings.ToLower(word), statement))
			break
		}
	}
	return found
}

func commandOf(first, statement string) Command {
	if commands[first] != End && first != "prepare" {
		return commands[first]
	}
	switch words := strings.Fields(codeOf(strings.ToLower(statement))); {
	case slices.Equal(words, []string{"prepare", "transaction"}):
		return End
	case first == "prepare":
		return Other
	case slices.Contains(words, "to"), slices.Contains(words, "chain") && !slices.Contains(words, "no"):
		return Begin
	}
	return End
}

// Traces are what some code may leave in its session beyond its transaction.
type Traces struct {
	Any      bool
	Settings bool
	Listens  bool
	// Names are those of its made-up settings, such as app.tenant, which PostgreSQL does not list.
	// They have only letters, digits, dots and underscores.
	Names []string
	// Unnamed says that it may change others too.
	Unnamed bool
}

var (
	stringOrComment = pattern(`(?s)((?:'[^']*')+)|--[^\n]*|/\*.*?(?:\*/|$)`)
	// A string that follows || is not the start of a statement, and its SET is usually that of an UPDATE.
	sessionCommand = pattern(`(?:^|[;$]|(?:\b(?:execute|default|select|return|then|else)|[=(])\s*e?'|\b(?:begin|then|else|loop)\s)\s*(set|reset|discard|listen|prepare)\s+(?:session\s+)?([^\s=;]*)`)
	sessionObject  = pattern(`\btemp(?:orary)?\s+(?:table|view|recursive|sequence)\b|\binto\s+temp(?:orary)?\s+\w|\bpg_temp\.|advisory_lock|\bwith\s+hold\b|\bupdate\s+(?:pg_catalog\.)?pg_settings\b`)
	setConfig      = pattern(`\bset_config"?\s*\(`)
	literalName    = pattern(`^\s*'+([\w.]+)'+\s*(?:::\w+)?\s*,`)
	endsInTrue     = pattern(`(?:,|\bis_local\s*(?:=>|:=))\s*(?:true|'+(?:t|true|on)'+)\s*(?:::\w+)?\s*$`)
	plainName      = pattern(`^\w+(?:\.\w+)*$`)
)

// TracesOf takes statements, or the body of a stored function. It reads strings that may be run as code, and errs
// towards finding too much.
func TracesOf(code string) (t Traces) {
	code = strings.ToLower(code)
	mentions := func(word string) bool { return strings.Contains(code, word) }
	if !slices.ContainsFunc([]string{"set", "discard", "listen", "prepare", "temp", "advisory_lock", "hold"}, mentions) {
		return t
	}
	code = stringOrComment().ReplaceAllString(code, "$1 ")
	t.Any = sessionObject().MatchString(code)
	for _, found := range sessionCommand().FindAllStringSubmatch(code, -1) {
		name, _, _ := strings.Cut(strings.ReplaceAll(found[2], `"`, ""), "'")
		switch verb := found[1]; {
		case name == "local", name == "transaction", name == "constraints":
		case name == "all":
			t.set("")
		case verb == "set", verb == "reset":
			t.set(name)
		default:
			t.Any, t.Listens = true, t.Listens || verb == "listen"
		}
	}
	for at := setConfig().FindStringIndex(code); at != nil; at = setConfig().FindStringIndex(code) {
		code = code[at[1]:]
		if arguments := argumentsAt(code); endsInTrue().MatchString(arguments) {
			continue
		} else if name := literalName().FindStringSubmatch(arguments); name != nil {
			t.set(name[1])
		} else {
			t.set("")
		}
	}
	return t
}

func (t *Traces) set(name string) {
	if t.Any, t.Settings = true, true; !plainName().MatchString(name) {
		t.Unnamed = true
	} else if strings.Contains(name, ".") {
		t.Names = append(t.Names, strings.Clone(name))
	}
}

// argumentsAt takes what follows the opening bracket of a call. It returns nothing if the call does not end soon.
func argumentsAt(code string) string {
	const mostBytes = 8 << 10
	depth, quoted := 1, false
	for i := range min(len(code), mostBytes) {
		switch c := code[i]; {
		case c == '\'':
			quoted = !quoted
		case quoted:
		case c == '(':
			depth++
		case c == ')':
			if depth--; depth == 0 {
				return code[:i]
			}
		}
	}
	return ""
}
