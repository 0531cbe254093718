package sdk

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
)

// acknowledgements are the letters of answers that only say that a call has arrived.
var acknowledgements = []string{"", "ok", "success", "accepted", "oktrue", "successtrue", "statusok", "statussuccess", "statusaccepted"}

// isToken reports whether an answer is OAuth's. Settings may have a token among their data, and a list is of those that are valid.
func isToken(body []byte) bool {
	const mostBytes = 16 << 10
	has := func(text string) bool { return bytes.Contains(body, []byte(text)) }
	if len(body) > mostBytes || !has(`"access_token"`) {
		return false
	}
	body = bytes.Join(bytes.Fields(body), nil)
	return body[0] != '[' && (has(`"token_type"`) || has(`"expires_in"`) || !has(",") || hasOnlyTokenFields(body))
}

func hasOnlyTokenFields(body []byte) bool {
	count := func(text string) int { return bytes.Count(body, []byte(text)) }
	fields := 0
	for _, name := range []string{"access_token", "refresh_token", "id_token", "scope", "expires", "expires_at"} {
		fields += count(`"` + name + `":`)
	}
	return fields > 0 && fields == count(`":`)
}

// isReceipt reports whether the answer to a POST has no data.
func isReceipt(body []byte) bool {
	const mostBytes = 32
	isPunctuation := func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`{}":`, r) }
	return len(body) <= mostBytes &&
		slices.Contains(acknowledgements, strings.Join(strings.FieldsFunc(strings.ToLower(string(body)), isPunctuation), ""))
}
