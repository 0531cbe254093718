package output

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

const (
	// A shorter secret would blot out much, and be guessed from the blots.
	minHiddenBytes = 6
	// maxHiddenBytes bounds what is remembered. Past it nothing is shown, since
	// to forget a secret would be to show it.
	maxHiddenBytes = 32 << 20
	hiddenMark     = "[secret]"
	withheld       = "[withheld: there are too many secrets to search for]"
)

// A Redactor keeps secrets out of text. It is safe for concurrent use, and its
// zero value is ready to use.
type Redactor struct {
	mu      sync.Mutex
	told    map[string]bool     // the secrets as they were given
	byStart map[string][]string // their spellings, by the first minHiddenBytes
	parts   parts
	bytes   int
}

// Hide adds a secret. Each of its lines is hidden on its own, as it is and in the
// spellings that logs and errors commonly give it. So are the credentials in it, and its
// longer parts as they are. Any byte of those may be escaped.
func (r *Redactor) Hide(secret []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.told[string(secret)] || r.bytes > maxHiddenBytes {
		return
	}
	if r.told == nil {
		r.told, r.byStart = map[string]bool{}, map[string][]string{}
	}
	r.told[string(secret)] = true
	r.bytes += len(secret)
	for line := range strings.Lines(string(secret)) {
		line = strings.TrimSpace(line)
		r.parts.add(line)
		for _, whole := range append(credentialsIn(line), line) {
			r.hideSpellings(whole)
		}
	}
}

func (r *Redactor) hideSpellings(plain string) {
	if len(plain) < minHiddenBytes {
		return
	}
	for _, spelling := range spellings(plain) {
		start := spelling[:minHiddenBytes]
		if !slices.Contains(r.byStart[start], spelling) {
			r.byStart[start] = append(r.byStart[start], spelling)
			r.bytes += len(spelling)
		}
	}
}

// spellings returns none that is shorter than minHiddenBytes, if plain is not.
func spellings(plain string) []string {
	quoted := strconv.Quote(plain)
	inJSON, _ := json.Marshal(plain) // a string cannot fail
	all := []string{plain, quoted[1 : len(quoted)-1], string(inJSON[1 : len(inJSON)-1])}
	// Languages print an array of bytes as numbers.
	for _, numbers := range []string{fmt.Sprintf("% x", plain), fmt.Sprintf("% X", plain), strings.Trim(fmt.Sprint([]byte(plain)), "[]")} {
		for _, separator := range []string{"", " ", ":", ",", ", "} {
			all = append(all, strings.ReplaceAll(numbers, " ", separator))
		}
	}
	const shownByNode = 50 // bytes of a longer Buffer
	all = append(all, fmt.Sprintf("% x", plain[:min(len(plain), shownByNode)]))
	// Inside longer text, as in Basic authentication, base64 can begin at any of
	// three offsets. The characters at either end are shared with that text.
	for offset := range 3 {
		for _, alphabet := range []*base64.Encoding{base64.RawStdEncoding, base64.RawURLEncoding} {
			encoded := alphabet.EncodeToString([]byte(strings.Repeat(" ", offset) + plain))
			all = append(all, encoded[(offset*8+5)/6:(offset+len(plain))*8/6])
		}
	}
	return all
}

// Redact blots out the secrets in text. Shorten the text afterwards, not before.
func (r *Redactor) Redact(text string) string { return r.redact(text, false) }

// redact finds every secret before it replaces any, since replacing one could break
// up another and leave the rest of that in the clear. A text that was cut may end in
// the beginning of one.
func (r *Redactor) redact(text string, cut bool) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes > maxHiddenBytes {
		return withheld
	}
	if len(r.byStart) == 0 {
		return text
	}
	var shown strings.Builder
	hiddenTo := -1
	for at := range len(text) {
		if n := r.secretAt(text[at:], cut); n > 0 {
			if at > hiddenTo {
				shown.WriteString(hiddenMark)
			}
			hiddenTo = max(hiddenTo, at+n)
		}
		if at >= hiddenTo {
			shown.WriteByte(text[at])
		}
	}
	return shown.String()
}

// secretAt returns the length of the longest secret that text begins with.
func (r *Redactor) secretAt(text string, cut bool) (length int) {
	var buffer [minHiddenBytes + utf8.UTFMax]byte
	r.eachCandidate(buffer[:0], text, cut, func(secret string) { length = max(length, spelt(secret, text, cut)) })
	return max(length, r.parts.encodedAt(text))
}

// eachCandidate visits the secrets that may begin with start, and go on as rest does.
func (r *Redactor) eachCandidate(start []byte, rest string, cut bool, visit func(secret string)) {
	if len(start) >= minHiddenBytes {
		for _, secret := range r.byStart[string(start[:minHiddenBytes])] {
			visit(secret)
		}
		r.parts.each(start[:minHiddenBytes], visit)
		return
	}
	if cut && len(start) > 0 && mayBeCut(rest) {
		for known, secrets := range r.byStart {
			if known[:len(start)] == string(start) {
				visit(secrets[0])
			}
		}
	}
	if rest != "" {
		for meant, length := range readings(rest) {
			r.eachCandidate(append(start, meant...), rest[length:], cut, visit)
		}
	}
}

// RedactError returns an error with the same causes, and no secret in its text.
func (r *Redactor) RedactError(err error) error {
	if err == nil {
		return nil
	}
	if text := r.Redact(err.Error()); text != err.Error() {
		return redactedError{text, err}
	}
	return err
}

type redactedError struct {
	text  string
	cause error
}

func (e redactedError) Error() string { return e.text }
func (e redactedError) Unwrap() error { return e.cause }
