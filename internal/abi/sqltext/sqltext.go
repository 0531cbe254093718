// Package sqltext recognises PostgreSQL statements by their text. It does not
// parse them, so it sees nothing that a stored function does.
package sqltext

import (
	"regexp"
	"strings"
	"sync"
)

// Compiled at first use, since every worker process runs the node's initialisers.
var (
	inert = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?s)--[^\n]*|/\*.*?\*/|'[^']*'|"[^"]*"|\$\$.*?\$\$`)
	})
	lasting = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?s)^(set|listen|prepare|begin|start transaction|create (local |global )?temp(orary)?)\b` +
			`|\bpg_(try_)?advisory_lock(_shared)? ?\(|\bset_config ?\(.*, ?false ?\)`)
	})
)

// LeavesState reports whether text ends in a statement whose purpose is to leave
// something in its session: a setting, a lock, a transaction and the like.
func LeavesState(text string) bool {
	text = strings.ToLower(text)
	// Most statements are spared the regular expressions, which are slow.
	if !mentions(text, "listen", "prepare", "begin", "start", "temp", "advisory_lock", "set_config") &&
		(!strings.Contains(text, "set") || strings.HasPrefix(text, "update") && !strings.Contains(text, ";")) {
		return false
	}
	text = strings.TrimRight(strings.Join(strings.Fields(inert().ReplaceAllString(text, " ")), " "), "; ")
	last := strings.TrimSpace(text[strings.LastIndexByte(text, ';')+1:])
	return lasting().MatchString(last)
}

func mentions(text string, words ...string) bool {
	for _, word := range words {
		if strings.Contains(text, word) {
			return true
		}
	}
	return false
}
