package output

import (
	"index/suffixarray"
	"net/url"
	"regexp"
	"strings"
	"unicode"
)

const (
	// A part of a secret is hidden from longPart bytes on. One that mixes letters and digits is
	// seldom in a log by chance, so shortPart bytes are enough.
	shortPart, longPart = 8, 12
	// maxPlaces bounds the work for a secret that repeats itself.
	maxPlaces = 16
)

// parts finds pieces of secrets. Its index is made at the first search, since many instances print nothing.
type parts struct {
	lines []byte
	index *suffixarray.Index
}

// Errors name the scheme and the host of an address, and are of little use without them.
var originOfURL = regexp.MustCompile(`[[:alpha:]][\w+.-]*://(?:[^/\s:@]*(?::([^\s"]*))?@)?[^/?\s"]*`)

// A log in JSON may have the names and the punctuation of a secret in JSON, and must stay well-formed.
var frameOfJSON = regexp.MustCompile(`"[^"]*":|"`)

// keyLike matches what may be a key wherever it stands, also as a URL's user or a name in JSON.
var keyLike = regexp.MustCompile(`\w{20,}`)

var lowerCaseWords = regexp.MustCompile(`^([a-z\d]{1,11}(_|$))+$`) // such as client_x509_cert_url

func (p *parts) add(line string) {
	for _, frame := range append(frameOfJSON.FindAllString(line, -1), originOfURL.FindAllString(line, -1)...) {
		for _, word := range keyLike.FindAllString(frame, -1) {
			if strings.ContainsFunc(word, unicode.IsDigit) && !lowerCaseWords.MatchString(word) {
				p.lines = append(p.lines, word+"\n"...)
			}
		}
	}
	if strings.Contains(line, `":`) {
		line = frameOfJSON.ReplaceAllString(line, "\n")
	}
	p.lines, p.index = append(p.lines, originOfURL.ReplaceAllString(line, "\n$1\n")+"\n"...), nil
}

func (p *parts) places(piece []byte) []int {
	if p.index == nil {
		p.index = suffixarray.New(p.lines)
	}
	return p.index.Lookup(piece, maxPlaces)
}

// each visits the parts that begin with start and are to be hidden, up to longPart bytes. Longer ones are made of those.
func (p *parts) each(start []byte, visit func(part string)) {
	for _, at := range p.places(start) {
		part, _, _ := strings.Cut(string(p.lines[at:min(at+longPart, len(p.lines))]), "\n")
		for n := shortPart; n <= len(part); n++ {
			if n == longPart || strings.ContainsFunc(part[:n], unicode.IsLetter) && strings.ContainsFunc(part[:n], unicode.IsDigit) {
				visit(part[:n])
			}
		}
	}
}

// credential matches the password in a URL, or its user if it has none, and a field of JSON or of a connection string that is named as one.
var credential = regexp.MustCompile(`(?i)://(?:[^/\s:@]*:([^\s"]+)|([^/\s:@]{16,}))@|(?:password|passwd|pwd|secret|token|key)["']?\s*[=:]\s*(?:"([^"]+)"|'([^']+)'|([^\s;&,"']+))`)

// credentialsIn returns the parts of a secret's line that programs take out of it, and that are secrets by themselves.
func credentialsIn(line string) (found []string) {
	if !strings.ContainsAny(line, ":=") { // which keeps the pattern from the lines of a key
		return nil
	}
	for _, match := range credential.FindAllStringSubmatch(line, -1) {
		value := strings.Join(match[1:], "")
		found = append(found, value)
		if plain, err := url.PathUnescape(value); err == nil && plain != value {
			found = append(found, plain)
		}
	}
	return found
}
