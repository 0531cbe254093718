package manifest

import (
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
)

func TestExampleLoadsAndSurvivesStorage(t *testing.T) {
	fn, err := Load("../../examples/checkout")
	if err != nil || fn.Quota != 96 || fn.Deadline != 250*time.Millisecond || fn.Env["INCOMPRESSIBLE"] != "0.3" {
		t.Fatalf("got %+v, %v", fn, err)
	}
	var stored Function
	text, _ := json.Marshal(fn)
	if err := json.Unmarshal(text, &stored); err != nil || !reflect.DeepEqual(stored, fn) {
		t.Errorf("got back %+v, %v", stored, err)
	}
	sample, err := abi.ParseRequest(fn.SampleRequest())
	if header := abi.HTTPHeader(sample.Header); err != nil || header.Get(abi.SampleHeader) != "1" || header.Get("Content-Type") == "" {
		t.Errorf("the sample is %+v, %v", sample, err)
	}
}

func TestDocumentedDefaults(t *testing.T) {
	page, err := os.ReadFile("../../docs/manifest.md")
	if err != nil {
		t.Fatal(err)
	}
	_, text, _ := strings.Cut(string(page), "```yaml\n")
	text, _, _ = strings.Cut(text, "```")
	documented, err := Parse("page", []byte(text))
	got, _ := json.Marshal(documented)
	want, _ := json.Marshal(New("my-function"))
	if err != nil || string(got) != string(want) {
		t.Errorf("the page gives %s, %v\nthe defaults are %s", got, err, want)
	}
}

var mistakes = map[string]string{
	"":                                     `f.yaml:1: name: "" will not do`,
	"- a":                                  "f.yaml:1: the manifest: must be made of",
	"\nname: Big":                          "f.yaml:2: name:",
	"name: a\nquota: 1\n  min: 2":          "f.yaml:3: not valid YAML",
	"name: a\nqouta: 3":                    "f.yaml:2: qouta: unknown key; use one of",
	"name: a\nname: b":                     "f.yaml:2: name: already set on line 1",
	"name: a\nquota: 1.5":                  "f.yaml:2: quota: must be a whole number",
	"name: a\nquota: 0":                    "f.yaml:2: quota: must be from 1",
	"name: a\nquota: 2\nmin: 3":            "f.yaml:3: min: must be from 0 to the quota, 2",
	"name: a\ndeadline: 250":               "f.yaml:2: deadline: must be a time with its unit",
	"name: a\ntimeout: 1ms":                "f.yaml:2: timeout: must be at least the deadline",
	"name: a\nruntime: jvm":                "f.yaml:2: runtime:",
	"name: a\nenv:\n  A: [1]":              "f.yaml:3: env.A: must be text",
	"name: a\nallow_hosts: [http://b/]":    "f.yaml:2: allow_hosts:",
	"name: a\nsample:\n  path: x":          "f.yaml:3: sample.path:",
	"name: a\nsample:\n  body: {a: 1}":     "f.yaml:3: sample.body: must be text; put it in quotes",
	"name: a\nmemory_limit_mb: 1099511627": "f.yaml:2: memory_limit_mb: must be from 16",
}

func TestMistakesNameTheirLine(t *testing.T) {
	for text, want := range mistakes {
		if _, err := Parse("f.yaml", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	if _, err := Load(t.TempDir()); err == nil || !strings.Contains(err.Error(), "create it") {
		t.Errorf("with no manifest: got %v", err)
	}
}

func FuzzParse(f *testing.F) {
	for text := range mistakes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		fn, err := Parse("f.yaml", []byte(text))
		if err != nil && !strings.HasPrefix(err.Error(), "f.yaml:") || err == nil && fn.Validate() != nil {
			t.Errorf("got %+v, %v", fn, err)
		}
	})
}

func TestSamplesFollowTheSampleAndAreChecked(t *testing.T) {
	const server = "name: f\nruntime: process\ncommand: [s]\nport: 8080\nready: /\nsamples:\n  - {path: /a}\n"
	f, err := Parse("m", []byte(server+"  - {method: POST, body: b}\n"))
	if all := f.WarmupSamples(); err != nil || len(all) != 3 || f.Samples[0].Method != "GET" || f.Samples[1].Path != "/" {
		t.Errorf("got %+v, %v", f.Samples, err)
	}
	if _, err := Parse("m", []byte(server+"  - {path: b}\n")); err == nil || !strings.HasPrefix(err.Error(), "m:8: samples.2.path") {
		t.Errorf("a bad path gives %v", err)
	}
}
