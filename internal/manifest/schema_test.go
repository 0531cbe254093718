package manifest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"
)

// A property is the part of a schema that the tests draw their cases from.
type property struct {
	Description      string
	Default          json.RawMessage
	Minimum, Maximum *int
	Properties       map[string]property
}

// eachKey visits every setting, and fails for one that only the schema or only
// the parser knows. line writes a manifest's line that sets it.
func eachKey(t *testing.T, visit func(key string, p property, target any, line func(value any) string)) {
	var walk func(prefix string, schema property, parser settings)
	walk = func(prefix string, schema property, parser settings) {
		if a, b := slices.Sorted(maps.Keys(schema.Properties)), slices.Sorted(maps.Keys(parser)); !slices.Equal(a, b) {
			t.Fatalf("schema.json has the keys\n%v, and the parser\n%v", a, b)
		}
		for key, p := range schema.Properties {
			visit(key, p, parser[key], func(value any) string { return fmt.Sprintf("%s%s: %v\n", prefix, key, value) })
			if inner, ok := parser[key].(settings); ok {
				walk(key+":\n  ", p, inner)
			} else if cloning, ok := parser[key].(*Cloning); ok {
				walk(key+":\n  ", p, cloneSettings(cloning))
			} else if room, ok := parser[key].(*WaitingRoom); ok {
				walk(key+":\n  ", p, waitingRoomSettings(room))
			}
		}
	}
	var root property
	if err := json.Unmarshal(Schema, &root); err != nil {
		t.Fatal(err)
	}
	walk("", root, settingsOf(&Function{}))
}

func validator(t *testing.T) func(manifest string) error {
	document, err := jsonschema.UnmarshalJSON(bytes.NewReader(Schema))
	compiler := jsonschema.NewCompiler()
	if err == nil {
		err = compiler.AddResource("schema.json", document)
	}
	if err != nil {
		t.Fatal(err)
	}
	schema := compiler.MustCompile("schema.json")
	return func(manifest string) error {
		var value any
		if err := yaml.Unmarshal([]byte(manifest), &value); err != nil {
			t.Fatal(err)
		}
		return schema.Validate(value)
	}
}

func TestSchemaHasTheParsersKeysAndDefaults(t *testing.T) {
	eachKey(t, func(key string, p property, _ any, line func(any) string) {
		if p.Description == "" {
			t.Errorf("%s has no description", key)
		}
		if p.Default == nil {
			return
		}
		if f, err := Parse("test", []byte("name: f\n"+line(string(p.Default)))); err != nil || !reflect.DeepEqual(f, New("f")) {
			t.Errorf("the default of %s is not %s (%v)", key, p.Default, err)
		}
	})
}

// Each base leaves room for any one setting, since the schema compares none with another.
var bases = []map[string]string{
	{"name": "f", "deadline": "1ms", "timeout": "1000h", "quota": "1000000", "databases": "[d]"},
	{"name": "f", "deadline": "1ms", "timeout": "1000h", "quota": "1000000", "runtime": "process", "command": "[server]", "port": "8080", "ready": "/", "allow_hosts": "[a]"},
	{"name": "f", "deadline": "1ms", "timeout": "1000h", "quota": "1000000", "image": "shop:1", "allow_hosts": "[a]"},
}

// valuesFor returns right and wrong values for a setting.
func valuesFor(p property, target any) []any {
	switch target.(type) {
	case *string, upperCase: // the parser also takes a number for text, and the schema need not
		return []any{"wasm", "POST", "/a", "a-b", "a_b", "[a]", "{a: b}"}
	case laneCount:
		return append(valuesFor(p, new(int)), "auto")
	case *bool, opposite:
		return []any{true, false, 7, "[a]"}
	}
	values := []any{7, -1, 1.5, "a", "250ms", "1m30s", "0s", "-1s", "[a]", "[a.example:80]", "['*.example']", "[A]", "['a b']", "[[a]]", "{a: b}", "{a: 1}", "{a: [b]}"}
	for _, bound := range []*int{p.Minimum, p.Maximum} {
		if bound != nil {
			values = append(values, *bound-1, *bound, *bound+1)
		}
	}
	// The parser cannot tell zero from a setting that is left out.
	return slices.DeleteFunc(values, func(value any) bool { return value == 0 })
}

func TestSchemaAndParserAgree(t *testing.T) {
	validate := validator(t)
	agree := func(manifest string) {
		_, parsed := Parse("test", []byte(manifest))
		if valid := validate(manifest); (parsed == nil) != (valid == nil) {
			t.Errorf("%s\nthe parser says %v, and the schema %v", manifest, parsed, valid)
		}
	}
	for _, base := range bases {
		without := func(key string) string {
			var text strings.Builder
			for name, value := range base {
				if name != key {
					fmt.Fprintf(&text, "%s: %s\n", name, value)
				}
			}
			return text.String()
		}
		agree(without("") + "unknown: 1\n")
		eachKey(t, func(key string, p property, target any, line func(any) string) {
			agree(without(key))
			for _, value := range valuesFor(p, target) {
				agree(without(key) + line(value))
			}
		})
	}
}

func TestExamplesFitTheSchema(t *testing.T) {
	validate := validator(t)
	paths, _ := filepath.Glob("../../examples/*/" + FileName)
	if len(paths) == 0 {
		t.Fatal("no example was found")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err == nil {
			err = validate(string(text))
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}
