// Package sqltext recognises PostgreSQL statements by their text. It does not
// parse them, so it sees nothing that a stored function does.
package sqltext

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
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

// Reads reports whether text is a query that names no way of writing.
func Reads(text string) bool {
	switch word := firstWord(text); {
	case strings.EqualFold(word, "with"):
		return !mentions(strings.ToLower(text), "insert ", "update ", "delete ", "merge ")
	default:
		return strings.EqualFold(word, "select")
	}
}

// plainWords are keywords, and functions that write nothing.
var plainWords = strings.Fields(`select from join on using where and or not in exists any all as over filter by values union lateral when then else
	count sum min max avg coalesce nullif greatest least cast extract lower upper length round now date_trunc unnest array array_agg string_agg json_agg jsonb_agg`)

// CallsFunction reports whether text may call a function that writes, as in "SELECT sell(1)".
func CallsFunction(text string) bool {
	endsWord := func(r rune) bool { return r != '_' && r != '"' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for {
		before, after, found := strings.Cut(text, "(")
		if !found {
			return false
		}
		before = strings.TrimSpace(before)
		if word := before[strings.LastIndexFunc(before, endsWord)+1:]; word != "" && !slices.Contains(plainWords, strings.ToLower(word)) {
			return true
		}
		text = after
	}
}

// firstWord passes over comments, such as those that name a generated query.
func firstWord(text string) string {
	for {
		switch text = strings.TrimLeft(text, " \t\r\n("); {
		case strings.HasPrefix(text, "--"):
			_, text, _ = strings.Cut(text, "\n")
		case strings.HasPrefix(text, "/*"):
			_, text, _ = strings.Cut(text, "*/")
		default:
			if end := strings.IndexAny(text, " \t\r\n(*;"); end >= 0 {
				return text[:end]
			}
			return text
		}
	}
}
