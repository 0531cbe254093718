package output

import (
	"encoding/hex"
	"html"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
)

// Encoders disagree on which bytes they escape, and in which case. So a secret is not
// searched for in each one's spelling. Each byte may stand as itself, or as any escape.

// readings gives what the start of a text may mean, and how many bytes say so.
func readings(text string) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		if !yield(text[:1], 1) {
			return
		}
		if meant, length := unescape(text); length > 0 && yield(meant, length) && strings.HasPrefix(text, "%25") {
			if meant, ok := hexAt(text, 3, 2); ok { // an address within an address is escaped twice
				yield(meant, 5)
			}
		}
	}
}

const longestEscape = 12

var entity = regexp.MustCompile(`^&#?[[:alnum:]]+;`)

// unescape knows the escapes of URLs, of HTML, of JSON and of string literals. Its length is 0 for none.
func unescape(text string) (meant string, length int) {
	switch {
	case text[0] == '+':
		return " ", 1
	case text[0] == '%':
		if meant, ok := hexAt(text, 1, 2); ok {
			return meant, 3
		}
	case text[0] == '&':
		if name := entity.FindString(text[:min(len(text), longestEscape)]); name != "" {
			return html.UnescapeString(name), len(name)
		}
	case text[0] != '\\' || len(text) < 2:
	case text[1] == 'u':
		first, second := unitAt(text), unitAt(text[min(6, len(text)):])
		if utf16.IsSurrogate(first) && utf16.IsSurrogate(second) {
			return string(utf16.DecodeRune(first, second)), 12
		} else if first >= 0 {
			return string(first), 6
		}
	default:
		char, _, rest, err := strconv.UnquoteChar(text, 0)
		if err != nil || char > 0xff { // such as \/ or \'
			return text[1:2], 2
		}
		return string([]byte{byte(char)}), len(text) - len(rest)
	}
	return "", 0
}

func hexAt(text string, at, digits int) (meant string, ok bool) {
	if len(text) < at+digits {
		return "", false
	}
	decoded, err := hex.DecodeString(text[at : at+digits])
	return string(decoded), err == nil
}

// unitAt returns the number of a \u escape at the start of a text, or -1.
func unitAt(text string) rune {
	if unit, ok := hexAt(text, 2, 4); ok && strings.HasPrefix(text, `\u`) {
		return rune(unit[0])<<8 | rune(unit[1])
	}
	return -1
}

var partOfEscape = regexp.MustCompile(`^(&#?[[:alnum:]]*|%(25)?[[:xdigit:]]?|(\\u[dD][[:xdigit:]]{3})?(\\(x[[:xdigit:]]?|u[[:xdigit:]]{0,3})?)?)$`)

// mayBeCut reports whether the end of a text is too short to say what was to come.
func mayBeCut(rest string) bool {
	return len(rest) < longestEscape && partOfEscape.MatchString(rest)
}

// spelt returns how much of a text's start spells a secret, or 0. Of a text that was cut,
// the secret's beginning is enough.
func spelt(secret, text string, cut bool) (length int) {
	type place struct{ inSecret, inText int }
	for places := []place{{}}; len(places) > 0; {
		var next []place
		for _, p := range places {
			switch rest := text[p.inText:]; {
			case p.inSecret == len(secret):
				length = max(length, p.inText)
			case cut && p.inSecret > 0 && mayBeCut(rest):
				return len(text)
			case rest != "":
				for meant, n := range readings(rest) {
					if to := (place{p.inSecret + len(meant), p.inText + n}); strings.HasPrefix(secret[p.inSecret:], meant) && !slices.Contains(next, to) && len(next) < maxReadings {
						next = append(next, to)
					}
				}
			}
		}
		places = next
	}
	return length
}

// maxReadings bounds the work for a secret that is itself made of escapes.
const maxReadings = 16
