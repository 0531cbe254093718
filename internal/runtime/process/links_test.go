package process_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process"
)

func TestLinkThatWouldDangleOnlyInClonesIsRefused(t *testing.T) {
	for _, c := range []struct {
		target, build string // $TOP holds the folders shop and shared
		refused       bool
	}{
		{"../shared/fees", "", true},
		{"../shared", "", true},
		{"../shared/fees", "true", true},
		{"$TOP/shared/fees", "", true},
		{"$TOP/shop/own", "", true},
		{"../shop/own", "", true},
		{"own", `ln -sf "$PWD/own" link`, true},
		{"../shared/fees", "rm link", false},
		{"own", "", false},
		{"own", "true", false},
		{".", "", false},
		{"../missing", "", false},
		{"/usr/bin/env", "", false},
		{"/bin/sh", "", false},
		{"/dev/null", "", false},
		{"/dev/stdout", "", false},
		{"/tmp", "", false},
	} {
		top := t.TempDir()
		dir := filepath.Join(top, "shop")
		if err := errors.Join(os.Mkdir(dir, 0o755), os.Mkdir(top+"/shared", 0o755),
			os.WriteFile(dir+"/own", nil, 0o644), os.WriteFile(top+"/shared/fees", nil, 0o644),
			os.Symlink(strings.Replace(c.target, "$TOP", top, 1), dir+"/link")); err != nil {
			t.Fatal(err)
		}
		var fn manifest.Function
		fn.Build = c.build
		_, err := process.Build(t.Context(), dir, fn)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "a clone will not see") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestCloneSeesItsNodesTablesOfTypesFontsAndServices(t *testing.T) {
	s := warmUnruly(t, "")
	in := s.clone(s.whole())
	for _, path := range []string{"/etc/mime.types", "/etc/fonts/fonts.conf", "/etc/services", "/etc/protocols"} {
		want := "False"
		if _, err := os.Stat(path); err == nil {
			want = "True"
		}
		expect(t, in, "answer = str(os.access('"+path+"', os.R_OK))", want)
	}
}
