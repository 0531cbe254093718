package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// An Error is a mistake in a scenario file.
type Error struct {
	File    string
	Line    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Message) }

// A parser keeps the first mistake. After one, every value reads as its
// default, so that the code that walks the file needs no error checks.
type parser struct {
	file string
	err  *Error
}

// A value is one place in the file, which may be empty.
type value struct {
	parser *parser
	name   string     // for messages: the key it is under
	line   int        // its own, or its parent's when it is absent
	node   *yaml.Node // nil when absent
}

func (p *parser) value(name string, node *yaml.Node) value {
	v := value{parser: p, name: name, line: node.Line, node: node}
	if node.Kind == yaml.AliasNode {
		v.node = node.Alias
	}
	return v
}

func (v value) present() bool { return v.node != nil && v.parser.err == nil }

func (v value) failf(format string, args ...any) {
	if v.parser.err == nil {
		v.parser.err = &Error{File: v.parser.file, Line: v.line, Message: fmt.Sprintf(format, args...)}
	}
}

func (v value) required() value {
	if v.node == nil {
		v.failf("%s is missing", v.name)
	}
	return v
}

// mapping checks that v is a mapping with no keys but those given.
func (v value) mapping(keys ...string) value {
	if !v.present() {
		return v
	}
	if v.node.Kind != yaml.MappingNode {
		v.failf("%s must be a mapping with keys among: %s", v.name, strings.Join(keys, ", "))
		return v
	}
	seen := map[string]bool{}
	for i := 0; i < len(v.node.Content); i += 2 {
		key := v.parser.value(v.name, v.node.Content[i])
		switch name := key.node.Value; {
		case !slices.Contains(keys, name):
			key.failf("unknown key %q in %s; it takes: %s", name, v.name, strings.Join(keys, ", "))
		case seen[name]:
			key.failf("%s is given twice", name)
		default:
			seen[name] = true
		}
	}
	return v
}

func (v value) key(name string) value {
	if v.present() && v.node.Kind == yaml.MappingNode {
		for i := 0; i+1 < len(v.node.Content); i += 2 {
			if v.parser.value(name, v.node.Content[i]).node.Value == name {
				return v.parser.value(name, v.node.Content[i+1])
			}
		}
	}
	return value{parser: v.parser, name: name, line: v.line}
}

func (v value) list() []value {
	if !v.present() || v.node.Tag == "!!null" {
		return nil
	}
	if v.node.Kind != yaml.SequenceNode {
		v.failf("%s must be a list", v.name)
		return nil
	}
	items := make([]value, len(v.node.Content))
	for i, node := range v.node.Content {
		items[i] = v.parser.value(v.name, node)
	}
	return items
}

// pair reads a list of two; shape shows the reader what they are.
func (v value) pair(shape string) (value, value) {
	if v.present() && v.node.Kind == yaml.SequenceNode && len(v.node.Content) == 2 {
		items := v.list()
		return items[0], items[1]
	}
	if v.present() {
		v.failf("%s must have the form %s", v.name, shape)
	}
	absent := value{parser: v.parser, name: v.name, line: v.line}
	return absent, absent
}

// scalar decodes v if it has one of the given YAML types.
func (v value) scalar(into any, tags ...string) bool {
	return v.node.Kind == yaml.ScalarNode && slices.Contains(tags, v.node.ShortTag()) && v.node.Decode(into) == nil
}

func (v value) number(fallback, least, most float64) float64 {
	if !v.present() {
		return fallback
	}
	var x float64
	if !v.scalar(&x, "!!int", "!!float") || !(least <= x && x <= most) {
		v.failf("%s must be a number from %s to %s, not %q", v.name,
			strconv.FormatFloat(least, 'f', -1, 64), strconv.FormatFloat(most, 'f', -1, 64), v.node.Value)
		return fallback
	}
	return x
}

func (v value) integer(fallback, least, most int) int {
	if !v.present() {
		return fallback
	}
	var n int
	if !v.scalar(&n, "!!int") || n < least || n > most {
		v.failf("%s must be a whole number from %d to %d, not %q", v.name, least, most, v.node.Value)
		return fallback
	}
	return n
}

// longest bounds every time in a scenario.
const longest = 24 * time.Hour

// duration reads a number of units. fallback and least are in units too.
func (v value) duration(unit time.Duration, fallback, least float64) time.Duration {
	return time.Duration(math.Round(v.number(fallback, least, float64(longest/unit)) * float64(unit)))
}

func (v value) boolean() bool {
	var b bool
	if v.present() && !v.scalar(&b, "!!bool") {
		v.failf("%s must be true or false, not %q", v.name, v.node.Value)
	}
	return b
}

func (v value) text(fallback string) string {
	if !v.present() {
		return fallback
	}
	if v.node.Kind != yaml.ScalarNode || v.node.Value == "" {
		v.failf("%s must be a word", v.name)
		return fallback
	}
	return v.node.Value
}

func oneOf[T ~string](v value, fallback T, choices ...T) T {
	choice := T(v.text(string(fallback)))
	if v.present() && !slices.Contains(choices, choice) {
		v.failf("%s must be one of %v, not %q", v.name, choices, choice)
		return fallback
	}
	return choice
}
