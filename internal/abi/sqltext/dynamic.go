package sqltext

import (
	"iter"
	"slices"
	"strings"
	"unicode"
)

var (
	execute = pattern(`\b(?:execute|spi_exec_query)\b[\s(]*`)
	// spelt matches an expression that begins with a statement's first word.
	spelt      = pattern(`^(?:(?:format|concat|replace)?\s*\(\s*)*e?(?:'|"+|\$\w*\$)[\s(]*[a-z]+\s`)
	variable   = pattern(`^[\w.]*`)
	assignment = pattern(`(?:^|[;$]|\b(?:declare|begin|then|else|loop)\s)\s*(\w+)(?:\s+(?:constant|text|varchar|character|varying)\b|\(\d+\))*\s*(?::?=|default\b)\s*`)
	fetched    = pattern(`\b(?:into(?:\s+strict)?|for|foreach)\s+(\w+)`)
)

// RunsData reports whether procedural code runs a statement whose kind its text does not show, such as its
// argument. [TracesOf] cannot tell what that leaves.
func RunsData(code string) bool {
	if code = strings.ToLower(code); !strings.Contains(code, "exec") {
		return false
	}
	code = stringOrComment().ReplaceAllString(code, "$1 ")
	shown, quotes, counted := shownVariables(code), 0, 0
	return slices.ContainsFunc(execute().FindAllStringIndex(code, -1), func(at []int) bool {
		name := variable().FindString(code[at[1]:])
		runsNothing := name == "function" || name == "procedure" || name == "on" // CREATE TRIGGER, and GRANT
		quotes, counted = quotes+strings.Count(code[counted:at[0]], "'"), at[0]
		inString := quotes%2 == 1
		return !runsNothing && !inString && !shown[name] && !spelt().MatchString(code[at[1]:])
	})
}

// shownVariables are those whose every value begins with a word that the code spells.
func shownVariables(code string) map[string]bool {
	shown := map[string]bool{}
	for _, at := range assignment().FindAllStringSubmatchIndex(code, -1) {
		name, value := code[at[2]:at[3]], code[at[1]:]
		if soFar, assigned := shown[name]; variable().FindString(value) != name {
			shown[name] = (soFar || !assigned) && spelt().MatchString(value)
		}
	}
	for _, found := range fetched().FindAllStringSubmatch(code, -1) {
		delete(shown, found[1])
	}
	return shown
}

// Words returns those of code in lower case, also from its strings and comments.
func Words(code string) iter.Seq[string] {
	return strings.FieldsFuncSeq(strings.ToLower(code), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}
