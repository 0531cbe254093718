// Package docs keeps the documents from naming what is not there.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../..")

// files returns the text of every file whose name has the ending, by path. It
// passes over what builds and runs leave behind.
func files(t *testing.T, ending string) map[string]string {
	texts := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && name != "." && (entry.Name()[0] == '.' || slices.Contains([]string{"bin", "out", "node_modules", "vendor"}, entry.Name())) {
			return fs.SkipDir
		}
		if entry.Type().IsRegular() && strings.HasSuffix(name, ending) {
			text, err := fs.ReadFile(repository, name)
			texts[name] = string(text)
			return err
		}
		return nil
	})
	if err != nil || len(texts) == 0 {
		t.Fatalf("found %d files that end in %s: %v", len(texts), ending, err)
	}
	return texts
}

// documents are those at the top, and in the folders that hold any.
func documents(t *testing.T) map[string]string {
	all := files(t, ".md")
	for name := range all {
		if top, _, nested := strings.Cut(name, "/"); nested && !slices.Contains([]string{"docs", "examples", "journal", "scenarios"}, top) {
			delete(all, name)
		}
	}
	return all
}

var (
	testName  = regexp.MustCompile("`(Test\\w+)`")
	codeBlock = regexp.MustCompile("(?s)```.*?```")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // with no scheme
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestDocumentsNameRealTests(t *testing.T) {
	var sources strings.Builder
	for _, text := range files(t, "_test.go") {
		sources.WriteString(text)
	}
	for name, text := range documents(t) {
		for _, match := range testName.FindAllStringSubmatch(text, -1) {
			if !strings.Contains(sources.String(), "\nfunc "+match[1]+"(") {
				t.Errorf("%s names %s, which does not exist", name, match[1])
			}
		}
	}
}

func TestEveryPromiseNamesATest(t *testing.T) {
	all, numbered := documents(t), regexp.MustCompile(`^\d`)
	for _, name := range []string{"docs/promises.md", "docs/threat-model.md"} {
		if all[name] == "" {
			t.Errorf("%s is missing", name)
		}
		for section := range strings.SplitSeq(all[name], "\n## ") {
			if title, _, _ := strings.Cut(section, "\n"); numbered.MatchString(title) && !testName.MatchString(section) {
				t.Errorf("promise %q names no test", title)
			}
		}
	}
}

// anchors are made from headings as GitHub makes them.
func anchors(document string) (slugs []string) {
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(document, ""), -1) {
		slugs = append(slugs, strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return slugs
}

func TestLinksLeadSomewhere(t *testing.T) {
	all := documents(t)
	for name, text := range all {
		for _, match := range link.FindAllStringSubmatch(codeBlock.ReplaceAllString(text, ""), -1) {
			file, anchor, _ := strings.Cut(match[1], "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", name, match[1], err)
			} else if all[target] != "" && anchor != "" && !slices.Contains(anchors(all[target]), anchor) {
				t.Errorf("%s links to %s, which has no such heading", name, match[1])
			}
		}
	}
}

var (
	expectedFailure = regexp.MustCompile(`KnownBug\(\w+, "(\w+)"\)`)
	knownIssue      = regexp.MustCompile(`(?m)^- \*\*([A-Z]\d+)\.\*\* .*(?:\n  .*)*`)
)

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	unlisted := map[string]bool{}
	for _, text := range files(t, "_test.go") {
		for _, match := range expectedFailure.FindAllStringSubmatch(text, -1) {
			unlisted[match[1]] = true
		}
	}
	for _, issue := range knownIssue.FindAllStringSubmatch(documents(t)["README.md"], -1) {
		if !unlisted[issue[1]] || !testName.MatchString(issue[0]) {
			t.Errorf("the known issue %s has no expected failure, does not name it, or is listed twice", issue[1])
		}
		delete(unlisted, issue[1])
	}
	for id := range unlisted {
		t.Errorf("%s is an expected failure, and not among the README's known issues", id)
	}
}
