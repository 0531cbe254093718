package faults_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/forktree/forktree/internal/clustertest"
)

func TestDocumentsNameRealTests(t *testing.T) {
	root := os.DirFS(clustertest.Root(t))
	var sources strings.Builder
	for _, dir := range []string{"internal", "test"} {
		err := fs.WalkDir(root, dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(root, path)
			sources.Write(text)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	testName, promise := regexp.MustCompile("`(Test\\w+)`"), regexp.MustCompile(`^\d`)
	for _, document := range []string{"promises.md", "threat-model.md"} {
		text, err := fs.ReadFile(root, filepath.Join("docs", document))
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range testName.FindAllStringSubmatch(string(text), -1) {
			if !strings.Contains(sources.String(), "\nfunc "+match[1]+"(") {
				t.Errorf("%s names %s, which does not exist", document, match[1])
			}
		}
		for section := range strings.SplitSeq(string(text), "\n## ") {
			if title, _, _ := strings.Cut(section, "\n"); promise.MatchString(title) && !testName.MatchString(section) {
				t.Errorf("promise %q names no test", title)
			}
		}
	}
}
