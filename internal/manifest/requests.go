package manifest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxRequestsBytes bounds a file of requests.
const MaxRequestsBytes = 8 << 20

const requestExample = `write one a line, as in {"method": "POST", "path": "/order", "body": {"seats": 2}}`

// ReadRequests reads a file of requests, each with the keys of a manifest's sample: JSON objects, one after
// another or in an array, or a list in YAML. Errors in it start with "path:line:".
func ReadRequests(path string, file io.Reader) ([]Request, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaxRequestsBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > MaxRequestsBytes {
		return nil, fmt.Errorf("%s is over %d MB; requests are repeated, so a part of it will do", path, MaxRequestsBytes>>20)
	}
	if bad := slices.IndexFunc(bytes.Split(text, []byte("\n")), func(line []byte) bool { return !utf8.Valid(line) }); bad >= 0 {
		return nil, fmt.Errorf("%s:%d: this is not UTF-8; save the file as that", path, bad+1)
	}
	items := yamlItems
	if bytes.HasPrefix(bytes.TrimLeft(text, "[ \t\r\n"), []byte("{")) {
		items = jsonItems
	}
	var requests []Request
	err = items(path, text, func(line int, item *yaml.Node) error {
		r, err := decodeRequest(item)
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
		requests = append(requests, r)
		return nil
	})
	if err == nil && len(requests) == 0 {
		err = fmt.Errorf("%s:1: there is no request; %s", path, requestExample)
	}
	return requests, err
}

func yamlItems(path string, text []byte, visit func(line int, item *yaml.Node) error) error {
	document, err := onlyDocument(text)
	if err != nil {
		return fmt.Errorf("%w; or %s", syntaxError(path, text, err), requestExample)
	} else if len(document.Content) == 0 {
		return nil
	}
	list := document.Content[0]
	if list.Kind != yaml.SequenceNode {
		return fmt.Errorf("%s:%d: this is not a list of requests; %s", path, list.Line, requestExample)
	}
	for _, item := range list.Content {
		if err := visit(item.Line, item); err != nil {
			return err
		}
	}
	return nil
}

func jsonItems(path string, text []byte, visit func(line int, item *yaml.Node) error) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	inArray := bytes.HasPrefix(bytes.TrimSpace(text), []byte("["))
	if inArray {
		_, _ = decoder.Token() // that bracket
	}
	line, counted := 1, 0
	nextLine := func() int {
		start := len(text) - len(bytes.TrimLeft(text[decoder.InputOffset():], ", \t\r\n"))
		line, counted = line+bytes.Count(text[counted:start], []byte("\n")), start
		return line
	}
	for decoder.More() {
		at := nextLine()
		var raw json.RawMessage
		if err := decoder.Decode(&raw); err != nil {
			return fmt.Errorf("%s:%d: not valid JSON: %w", path, at, err)
		}
		if err := visit(at, nodeOf(raw, at, 2)); err != nil {
			return err
		}
	}
	rest := string(bytes.TrimSpace(text[decoder.InputOffset():]))
	if inArray && rest != "]" || !inArray && rest != "" {
		return fmt.Errorf("%s:%d: not valid JSON: the brackets do not match, or something follows them", path, nextLine())
	}
	return nil
}

// jsonTag marks a node whose Value is the text of a JSON object or array.
const jsonTag = "!json"

// nodeOf turns valid JSON into a node, with its objects' members to the given depth.
func nodeOf(raw json.RawMessage, line, depth int) *yaml.Node {
	node := &yaml.Node{Kind: yaml.ScalarNode, Value: string(raw), Line: line}
	switch raw[0] {
	case '"':
		node.Tag = "!!str"
		_ = json.Unmarshal(raw, &node.Value)
	case '[':
		node.Kind, node.Tag = yaml.SequenceNode, jsonTag
	case '{':
		node.Kind, node.Tag = yaml.MappingNode, jsonTag
		members := json.NewDecoder(bytes.NewReader(raw))
		_, _ = members.Token()
		for depth > 0 && members.More() {
			name, _ := members.Token()
			var value json.RawMessage
			_ = members.Decode(&value)
			key := &yaml.Node{Kind: yaml.ScalarNode, Value: fmt.Sprint(name), Line: line}
			node.Content = append(node.Content, key, nodeOf(value, line, depth-1))
		}
	}
	return node
}

// decodeRequest also takes "headers" for "header", and in JSON a body that is an object or an array.
func decodeRequest(item *yaml.Node) (Request, error) {
	r, bodyIsJSON := defaultSample, false
	if item.Kind != yaml.MappingNode {
		return r, errors.New("this is not a request; " + requestExample)
	}
	given := &yaml.Node{Kind: yaml.MappingNode}
	for pair := range slices.Chunk(item.Content, 2) {
		key, value := pair[0], pair[1]
		if value.Kind == yaml.AliasNode {
			value = value.Alias
		}
		switch {
		case value.ShortTag() == "!!null":
			continue
		case key.Value == "headers":
			key.Value = "header"
		case key.Value == "body" && value.Tag == jsonTag:
			value, bodyIsJSON = &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: value.Value}, true
		}
		given.Content = append(given.Content, key, value)
	}
	r.Header = http.Header{}
	if err := (keyLines{}).decode("", given, requestSettings(&r)); err != nil {
		return r, err
	}
	if bodyIsJSON && r.Header.Get("Content-Type") == "" {
		r.Header.Set("Content-Type", "application/json")
	}
	return r, r.CheckForSending()
}

// CheckForSending reports whether a client can send the request to a gateway.
func (r Request) CheckForSending() error {
	if !methodPattern.MatchString(r.Method) || r.Method == http.MethodConnect {
		return fmt.Errorf("method: %q is not a method such as GET or POST", r.Method)
	}
	if _, err := url.ParseRequestURI(r.Path); err != nil || !strings.HasPrefix(r.Path, "/") || strings.ContainsAny(r.Path, " #") {
		return fmt.Errorf("path: %q is not a path that starts with /, and has any space, # or %% escaped", r.Path)
	}
	return r.checkHeader()
}

// CheckSamples reports a sample that could not be sent to a server. It is for deploys; Validate must pass what is stored.
func (f Function) CheckSamples() error {
	for _, sample := range append([]Request{f.Sample}, f.Samples...) {
		if err := sample.checkHeader(); err != nil && f.Runtime == RuntimeProcess {
			return fmt.Errorf("the sample for %s: %w", sample.Path, err)
		}
	}
	return nil
}

func (r Request) checkHeader() error {
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(strings.Join(r.Header[name], ", ")) {
			return fmt.Errorf("header: the name or the value of %q has a character that HTTP forbids", name)
		}
	}
	return nil
}
