package manifest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAManifestIsFoundByEitherNameOrByItsPath(t *testing.T) {
	dir := t.TempDir()
	write := func(file, name string) {
		if err := os.WriteFile(filepath.Join(dir, file), []byte("name: "+name), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(file, want string) {
		t.Helper()
		path := filepath.Join(dir, file)
		fn, err := Load(path)
		if err == nil && (fn.Name != want || Folder(path) != dir) || err != nil && !strings.Contains(err.Error(), " "+want) {
			t.Errorf("%q gives %q in %s, %v; want %s", file, fn.Name, Folder(path), err, want)
		}
	}
	write("forktree.yml", "short")
	expect("", "short")
	expect("forktree.yaml", "does not exist")
	write("forktree.yaml", "long")
	expect("", "both exist")
	expect("forktree.yml", "short")
	expect("forktree.yaml", "long")
	write("STAGING.YAML", "staging")
	expect("STAGING.YAML", "staging")
	write("main.go", "code")
	expect("main.go", "neither a folder nor a manifest")
}

func TestQuotesAndCaseDoNotMatter(t *testing.T) {
	const text = "name: f\nquota: \"4\"\nmin: '2'\nmax_body_kb: 010\nidempotent: \"true\"\nsample: {method: post}\n"
	f, err := Parse("m", []byte(text))
	if err != nil || f.Quota != 4 || f.Min != 2 || f.MaxBodyBytes != 10<<10 || !f.Idempotent || f.Sample.Method != "POST" {
		t.Errorf("got %+v, %v", f, err)
	}
	if err := validator(t)(text); err != nil {
		t.Error(err)
	}
}

func TestATabOrANoBreakSpaceIsNamed(t *testing.T) {
	const tab, noBreak = ": this line is indented with a tab", ": this line has a no-break space"
	for text, want := range map[string]string{
		"name: f\nenv:\n\tA: b":                   "m:3" + tab,
		"name: f\nenv:\n  A: b\n  C: d\n\tE: f\n": "m:5" + tab,
		"name:\u00a0f":                            "m:1" + noBreak,
		"name: f\nquota:\u00a04\nmin: 1":          "m:2" + noBreak,
		"name: f\nquota: 4\u00a0":                 "m:2" + noBreak,
		"name: f\nenv:\n\u00a0\u00a0A: b":         "m:3" + noBreak,
		"name: f\nenv:\n  A: b\n  \u00a0C: d":     "m:4" + noBreak,
		"name: f\nenv:\n  A: b\u00a0# why":        "m:3" + noBreak,
		"name: f\nhosts: [a,\u00a0b]":             "m:2" + noBreak,
	} {
		if _, err := Parse("m", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
	f, err := Parse("m", []byte("name:\tf #\u00a0\nenv: {A: 1\u00a0000, B: \"\u00a0\"}"))
	if err != nil || f.Env["A"] != "1\u00a0000" || f.Env["B"] != "\u00a0" {
		t.Errorf("got %q, %v", f.Env, err)
	}
}
