// Package sqltext recognises PostgreSQL statements by their text. It does not
// parse them, so it sees nothing that a stored function does.
package sqltext

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// pattern compiles at first use, since every worker process runs the node's initialisers.
func pattern(text string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(text) })
}

var (
	// inert matches a comment, a quoted string or name, or the opening of a string between dollars.
	inert   = pattern(`(?s)--[^\n]*|/\*.*?(?:\*/|$)|\be'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|\$(?:[a-z_]\w*)?\$`)
	doBlock = pattern(`(^|;)\s*do\s*(language\s+\w+\s*)?$`)
	locking = pattern(`\bpg_(?:try_)?advisory_(un)?lock(?:_shared|_all)? ?\(`)
	lasting = pattern(`^(set|listen|prepare|begin|start transaction)\b|^declare .* with hold for\b` +
		`|^create (or replace )?((local |global )?temp(orary)? |\w+ (if not exists )?pg_temp\.)` +
		`|^select .*\binto ((local |global )?temp(orary)? |(table )?pg_temp\.)` +
		`|\bset_config ?\(([^()]|\(([^()]|\([^()]*\))*\))*, ?false ?\)`)
)

// LeavesState reports whether the purpose of texts, which run in turn, is to leave something in their session. That is
// so if they take a lock and keep it, or end in a setting, a temporary table, a transaction and the like.
func LeavesState(texts ...string) (leaves bool) {
	locked := false
	for _, text := range texts {
		if text, leaves = strings.ToLower(text), false; isPlain(text) {
			continue
		}
		text = strings.TrimRight(strings.Join(strings.Fields(codeOf(text)), " "), "; ")
		for _, call := range locking().FindAllStringSubmatch(text, -1) {
			locked = call[1] == ""
		}
		leaves = lasting().MatchString(strings.TrimSpace(text[strings.LastIndexByte(text, ';')+1:]))
	}
	return leaves || locked
}

// isPlain spares most statements the regular expressions, which are slow.
func isPlain(text string) bool {
	mentions := func(word string) bool { return strings.Contains(text, word) }
	return !slices.ContainsFunc([]string{"listen", "prepare", "begin", "start", "temp", "declare", "advisory_", "set_config"}, mentions) &&
		(!mentions("set") || strings.HasPrefix(text, "update") && !mentions(";"))
}

// codeOf leaves out what does not run. Of a DO block it keeps only the calls that lock and unlock.
func codeOf(text string) string {
	var code strings.Builder
	for at := inert().FindStringIndex(text); at != nil; at = inert().FindStringIndex(text) {
		before, found := text[:at[0]], text[at[0]:at[1]]
		code.WriteString(before + " ")
		text = text[at[1]:]
		if found[0] == '$' {
			var body string
			if body, text, _ = strings.Cut(text, found); doBlock().MatchString(before) {
				code.WriteString(strings.Join(locking().FindAllString(codeOf(body), -1), " "))
			}
		} else if slices.Contains([]string{"'f'", "'false'", "'off'", "'no'", "'0'"}, found) {
			code.WriteString("false ")
		}
	}
	return code.String() + text
}
