package sdk

import (
	"bytes"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// addressOf is a request's method and URL, without its query's values, and without the
// parts of its path that have a digit.
func addressOf(request abi.Request) string {
	const host = 2 // the part after "https:" and ""
	path, query, _ := strings.Cut(request.URI, "?")
	parts := strings.Split(path, "/")
	for i, part := range parts {
		if i > host && strings.ContainsAny(part, digits) {
			parts[i] = "0"
		}
	}
	var keys []string
	for field := range strings.SplitSeq(query, "&") {
		if key, _, hasValue := strings.Cut(field, "="); hasValue || !strings.ContainsAny(key, digits) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return request.Method + " " + strings.Join(parts, "/") + "?" + strings.Join(keys, "&")
}

const digits = "0123456789"

// statementOf is the name or the text of the statement that PostgreSQL's messages begin with, without its values.
func statementOf(messages []byte) string {
	if len(messages) < abi.MessageHeaderBytes {
		return ""
	}
	first, rest, _ := bytes.Cut(messages[abi.MessageHeaderBytes:], []byte{0})
	if messages[0] != 'Q' { // Parse has a name and a text, and Bind a portal and a name
		second, _, _ := bytes.Cut(rest, []byte{0})
		return string(second)
	}
	if value := bytes.IndexAny(first, "'"+digits); value >= 0 {
		first = first[:value]
	}
	return string(first)
}

// changedRows reports whether PostgreSQL's answer completes a command that writes.
func changedRows(answer []byte) bool {
	for {
		_, after, found := bytes.Cut(answer, []byte("C\x00\x00\x00")) // and the last byte of its size
		if !found || len(after) == 0 {
			return false
		}
		answer = after[1:]
		tag, _, _ := bytes.Cut(answer, []byte{0})
		command, _, _ := bytes.Cut(tag, []byte(" "))
		if slices.Contains([]string{"INSERT", "UPDATE", "DELETE", "MERGE", "COPY", "CALL"}, string(command)) && !bytes.HasSuffix(tag, []byte(" 0")) {
			return true
		}
	}
}

// isLogin reports whether a path plainly asks for credentials.
func isLogin(path string) bool {
	path = strings.TrimSuffix(strings.ToLower(path), "/")
	return slices.Contains([]string{"login", "signin", "sign-in", "sign_in", "token", "auth", "authenticate"}, path[strings.LastIndexByte(path, '/')+1:])
}

// mayRenewLogin reports whether a path may renew or end what a login gave. It errs towards yes.
func mayRenewLogin(path string) bool {
	path = strings.ToLower(path)
	return slices.ContainsFunc([]string{"log", "sign", "token", "auth", "session", "refresh", "renew", "extend", "rotate", "revoke", "key", "credential", "lease", "alive", "heartbeat", "ping"},
		func(word string) bool { return strings.Contains(path, word) })
}
