package gopatch

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
}

func installed(t *testing.T) Toolchain {
	t.Helper()
	toolchain, err := Find(t.Context(), ".")
	if err != nil {
		t.Fatal(err)
	}
	return toolchain
}

func TestOnlyNamedVersionsAreAccepted(t *testing.T) {
	bin := t.TempDir()
	t.Setenv("PATH", bin)
	for version, accepted := range map[string]bool{
		"go1.26.8": true, "go1.26.8-X:nodwarf5": true, "go1.26.1 (Red Hat 1.26.1-1.el10)": true,
		"go1.26.80": false, "go1.26rc1": false, "go1.25.4": false, "go1.27.0": false, "devel go1.26.8": false,
	} {
		write(t, filepath.Join(bin, "go"), "#!/bin/sh\necho '{\"GOVERSION\": \""+version+"\"}'\n")
		_, err := Find(t.Context(), ".")
		if (err == nil) != accepted {
			t.Errorf("%s: %v", version, err)
		}
		if err != nil && !(strings.Contains(err.Error(), "this is "+version) && strings.Contains(err.Error(), "set GOTOOLCHAIN=go1.26.")) {
			t.Errorf("%s: the error does not say what to do: %v", version, err)
		}
	}
}

func TestPatchFitsLinesThatMovedButNotLinesThatChanged(t *testing.T) {
	const patch = "Why.\n\ndiff --git a/p/f.go b/p/f.go\n--- a/p/f.go\n+++ b/p/f.go\n@@ -2,2 +2,3 @@\n two\n+new\n three\n"
	for original, want := range map[string]string{
		"one\ntwo\nthree\n":                 "one\ntwo\nnew\nthree\n",
		"zero\none\ntwo\nthree\nfour\n":     "zero\none\ntwo\nnew\nthree\nfour\n",
		"one\ntwo\n3\n":                     "",
		"one\ntwo\nthree\nor\ntwo\nthree\n": "",
	} {
		src, files := t.TempDir(), map[string][]byte{}
		name := filepath.Join(src, "p", "f.go")
		write(t, name, original)
		if err := applyPatch([]byte(patch), src, files); (err != nil) != (want == "") || string(files[name]) != want {
			t.Errorf("%q became %q: %v", original, files[name], err)
		}
	}
}

func TestSourceThatWasChangedIsRefused(t *testing.T) {
	toolchain := Toolchain{Root: t.TempDir(), Version: "go1.26.8", ModuleCache: t.TempDir()}
	write(t, filepath.Join(toolchain.Root, "src", "database", "sql", "sql.go"), "package sql\n")
	if _, err := toolchain.Build(t.Context(), t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "database/sql/sql.go") {
		t.Errorf("got %v", err)
	}
}

func TestBuildKeepsTheExperimentsOfGosOwnSettings(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("GOENV", filepath.Join(dir, "env"))
	t.Setenv("GOEXPERIMENT", "")
	write(t, os.Getenv("GOENV"), "GOEXPERIMENT=jsonv2\n")
	cmd, err := installed(t).Build(t.Context(), dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(cmd.Environ(), "GOEXPERIMENT=jsonv2,nogreenteagc") {
		t.Errorf("the build's environment is %q", cmd.Environ())
	}
}

func TestToolchainInTheModuleCacheIsPatchedToo(t *testing.T) {
	cache, toolchain := t.TempDir(), installed(t)
	downloaded := filepath.Join(cache, "toolchain")
	if err := os.Symlink(toolchain.Root, downloaded); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GOMODCACHE", cache)
	toolchain.Root, toolchain.ModuleCache = downloaded, cache
	cmd, err := toolchain.Build(t.Context(), t.TempDir(), nil, "-n", "-a", "runtime")
	if err != nil {
		t.Fatal(err)
	}
	cmd.Dir = t.TempDir()
	if plan, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(plan), "forktree_oldgen.go") {
		t.Errorf("%v: %.500s", err, plan)
	}
}
