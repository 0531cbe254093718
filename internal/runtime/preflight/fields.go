package preflight

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html"

	"github.com/forktree/forktree/internal/abi"
)

const (
	maxBodyBytes = 1 << 20 // of a body, once it is decompressed
	maxWordBytes = 1024    // a longer word is cut
	maxWords     = 200_000 // of one message
)

// A field is a place for values, in an answer or in a call.
type field struct {
	message string // "the answer", or "a call to ..."
	kind    string // header, cookie, parameter, field; empty where the name says it all
	name    string // as repeating_ids would list it
}

func (f field) String() string {
	switch f.kind {
	case sentBytes:
		return f.message
	case "":
		return "the " + f.name + " of " + f.message
	}
	return fmt.Sprintf("the %s %.80q of %s", f.kind, f.name, f.message)
}

// A word is a run of the characters that ids are made of, and where it stood.
type word struct {
	field
	text string
}

const theAnswer = "the answer"

var (
	wordPattern = regexp.MustCompile(`[A-Za-z0-9+/_-]+`)
	// These headers follow from the content, which is compared itself.
	derivedHeader = regexp.MustCompile(`(?i)^(etag|if-(none-)?match|content-(length|md5)|((content|repr)-)?digest|x-amz-(content-sha256|checksum-.*)|x-goog-hash)$`)
)

// words takes an exchange apart, in an order that depends on its content alone.
func (e exchange) words() (words []word) {
	if answer, err := abi.ParseResponse(e.answer); err == nil {
		s := scanner{message: theAnswer}
		s.http(abi.HTTPHeader(answer.Header), answer.Body)
		words = s.words
	}
	streams, names := map[string][]byte{}, map[string]string{}
	for _, call := range e.calls {
		message := "a call to " + call.To
		if call.Database {
			message = "a statement for the database " + call.To
		}
		if request, err := abi.ParseRequest(call.HTTP); err == nil {
			s := scanner{message: message}
			s.url(request.URI)
			s.http(abi.HTTPHeader(request.Header), request.Body)
			words = append(words, s.words...)
		}
		streams[message], names[message] = append(streams[message], withoutTLS(call.Bytes)...), call.To
	}
	for _, message := range slices.Sorted(maps.Keys(streams)) {
		s := scanner{message: message}
		s.stream(names[message], streams[message])
		words = append(words, s.words...)
	}
	return words
}

// A scanner gathers the words of one message.
type scanner struct {
	message string
	words   []word
}

func (s *scanner) text(kind, name, text string) {
	if plain, err := url.PathUnescape(text); err == nil {
		text = plain
	}
	for _, found := range wordPattern.FindAllString(text, maxWords-len(s.words)) {
		s.words = append(s.words, word{field{s.message, kind, name}, found[:min(len(found), maxWordBytes)]})
	}
}

// binary also finds what is not spelt out, such as a UUID sent as 16 bytes.
func (s *scanner) binary(kind, name string, data []byte) {
	s.text(kind, name, string(data))
	if !utf8.Valid(data) || bytes.IndexByte(data, 0) >= 0 {
		for piece := range slices.Chunk(data[:min(len(data), 64*maxWordBytes)], maxWordBytes/2) {
			s.text(kind, name, hex.EncodeToString(piece))
		}
	}
}

// stream scans what was written to a connection, which may be plain HTTP.
func (s *scanner) stream(to string, data []byte) {
	for len(data) > 0 {
		source := bytes.NewReader(data)
		buffered := bufio.NewReader(source)
		request, err := http.ReadRequest(buffered)
		if err != nil {
			s.binary(sentBytes, to, data)
			return
		}
		body, _ := io.ReadAll(request.Body) // what came of it will do
		s.url(request.RequestURI)
		s.http(request.Header, body)
		data = data[len(data)-source.Len()-buffered.Buffered():]
	}
}

// sentBytes is the kind of a field that has no name but its destination's.
const sentBytes = "bytes"

func (s *scanner) url(address string) {
	path, query, _ := strings.Cut(address, "?")
	s.text("", "path", strings.ReplaceAll(path, "/", " "))
	s.form(query)
}

func (s *scanner) form(encoded string) {
	values, _ := url.ParseQuery(encoded) // it keeps the pairs that are well formed
	for _, name := range slices.Sorted(maps.Keys(values)) {
		s.text("parameter", name, strings.Join(values[name], " "))
	}
}

func (s *scanner) http(header http.Header, body []byte) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			switch {
			case name == "Set-Cookie":
				pair, _, _ := strings.Cut(value, ";")
				s.cookie(pair)
			case name == "Cookie":
				for pair := range strings.SplitSeq(value, ";") {
					s.cookie(pair)
				}
			case !derivedHeader.MatchString(name):
				s.text("header", name, value)
			}
		}
	}
	if header.Get("Content-Encoding") == "gzip" {
		if plain, err := gzip.NewReader(bytes.NewReader(body)); err == nil {
			body, _ = io.ReadAll(io.LimitReader(plain, maxBodyBytes))
		}
	}
	s.body(header.Get("Content-Type"), body)
}

func (s *scanner) cookie(pair string) {
	name, value, _ := strings.Cut(strings.TrimSpace(pair), "=")
	s.text("cookie", name, value)
}

func (s *scanner) body(contentType string, body []byte) {
	media, parameters, _ := mime.ParseMediaType(cmp.Or(contentType, http.DetectContentType(body)))
	switch {
	case json.Valid(body):
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.UseNumber()
		s.json(decoder, "")
	case media == "application/x-www-form-urlencoded":
		s.form(string(body))
	case strings.HasSuffix(media, "html"), strings.HasSuffix(media, "xml"):
		s.markup(body)
	case media == "multipart/form-data": // its boundary is in the header too
		parts := multipart.NewReader(bytes.NewReader(body), parameters["boundary"])
		for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
			content, _ := io.ReadAll(part)
			s.binary("parameter", cmp.Or(part.FormName(), "body"), content)
		}
	default:
		s.binary("", "body", body)
	}
}

// json scans one value of a valid document, which stands under the given key.
func (s *scanner) json(decoder *json.Decoder, key string) {
	token, _ := decoder.Token()
	switch token := token.(type) {
	case json.Delim:
		for decoder.More() {
			inner := key
			if token == '{' {
				name, _ := decoder.Token()
				inner, _ = name.(string)
				s.named(key, inner) // an id may be a key
			}
			s.json(decoder, inner)
		}
		decoder.Token()
	case json.Number:
		s.named(key, token.String())
	case string:
		s.named(key, token)
	}
}

func (s *scanner) named(name, text string) {
	if name == "" {
		s.text("", "body", text)
	} else {
		s.text("field", name, text)
	}
}

// markup names a value after its input or meta element, or else its attribute.
func (s *scanner) markup(body []byte) {
	tokens := html.NewTokenizer(bytes.NewReader(body))
	tokens.AllowCDATA(true)
	for tokens.Next() != html.ErrorToken {
		token := tokens.Token()
		if token.Type == html.TextToken || token.Type == html.CommentToken {
			s.named("", token.Data)
		}
		name := slices.IndexFunc(token.Attr, func(a html.Attribute) bool { return a.Key == "name" })
		for _, attribute := range token.Attr {
			if name >= 0 && (attribute.Key == "value" || attribute.Key == "content") {
				attribute.Key = token.Attr[name].Val
			}
			s.named(attribute.Key, attribute.Val)
		}
	}
}

// tlsStart matches a record of TLS, and PostgreSQL's request for it.
var tlsStart = regexp.MustCompile(`(?s)^([\x14-\x17]\x03[\x01-\x03]|\x00\x00\x00\x08\x04.\x16.$)`)

// withoutTLS keeps of TLS only the random bytes of a hello. The rest, such as its
// headers and ciphers, looks like an id and is rightly the same in every clone.
func withoutTLS(sent []byte) []byte {
	const handshake, hello, kindAt, randomAt, randomBytes = 0x16, 1, 5, 11, 32
	switch {
	case !tlsStart.Match(sent):
		return sent
	case len(sent) >= randomAt+randomBytes && sent[0] == handshake && sent[kindAt] == hello:
		return sent[randomAt : randomAt+randomBytes]
	}
	return nil
}
