// Package docs keeps the documents from naming what is not there.
package docs

import (
	"io/fs"
	"maps"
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

const promises, knownIssues = "docs/promises.md", "docs/known-issues.md"

// manual leaves out the journal, which is history, and may name what has since been deleted.
func manual(t *testing.T) map[string]string {
	all := documents(t)
	maps.DeleteFunc(all, func(name, _ string) bool { return strings.HasPrefix(name, "journal/") })
	return all
}

func TestPromisesNameRealTests(t *testing.T) {
	sources := strings.Join(slices.Collect(maps.Values(files(t, "_test.go"))), "")
	for _, match := range testName.FindAllStringSubmatch(documents(t)[promises], -1) {
		if !strings.Contains(sources, "\nfunc "+match[1]+"(") {
			t.Errorf("%s names %s, which does not exist", promises, match[1])
		}
	}
}

func TestEveryPromiseNamesATest(t *testing.T) {
	sections := strings.Split(documents(t)[promises], "\n## ")[1:]
	if len(sections) < 6 {
		t.Errorf("%s has only %d sections", promises, len(sections))
	}
	for _, section := range sections {
		if title, _, _ := strings.Cut(section, "\n"); !testName.MatchString(section) {
			t.Errorf("promise %q names no test", title)
		}
	}
}

func TestNamesOfTestsAndBugsStayOnTheirOwnPages(t *testing.T) {
	bugID := regexp.MustCompile(`\bJ\d+\b`)
	for name, text := range manual(t) {
		if found := testName.FindString(text); found != "" && name != promises {
			t.Errorf("%s names %s, which belongs in %s", name, found, promises)
		}
		if found := bugID.FindString(text); found != "" && name != knownIssues {
			t.Errorf("%s names %s, which belongs in %s", name, found, knownIssues)
		}
	}
}

func TestReadmeIsShortAndLeadsToEveryPage(t *testing.T) {
	all := manual(t)
	if words := len(strings.Fields(all["README.md"])); words >= 900 {
		t.Errorf("the README has %d words", words)
	}
	for name := range all {
		if strings.HasPrefix(name, "docs/") && !strings.Contains(all["README.md"], "]("+name+")") {
			t.Errorf("the README does not link to %s", name)
		}
	}
}

func TestCodeRefersToRealPages(t *testing.T) {
	all, page := documents(t), regexp.MustCompile(`[ "(](?:\.\./)*(docs/[a-z-]+\.md)`)
	for _, ending := range []string{".go", ".json", ".yaml", ".service"} {
		for name, text := range files(t, ending) {
			for _, match := range page.FindAllStringSubmatch(text, -1) {
				if all[match[1]] == "" {
					t.Errorf("%s refers to %s, which does not exist", name, match[1])
				}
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
	knownIssue      = regexp.MustCompile(`^\| (\w+) \| [^|]+ \| [^|]+ \|$`) // the id, the symptom and the remedy
)

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	unlisted := map[string]bool{}
	for _, text := range files(t, "_test.go") {
		for _, match := range expectedFailure.FindAllStringSubmatch(text, -1) {
			unlisted[match[1]] = true
		}
	}
	tables := strings.ReplaceAll(manual(t)[knownIssues], "| Id | Symptom | Remedy |\n|---|---|---|\n", "")
	for row := range strings.Lines(tables) {
		if !strings.HasPrefix(row, "|") {
			continue
		}
		issue := knownIssue.FindStringSubmatch(strings.TrimSpace(row))
		if issue == nil || !unlisted[issue[1]] {
			t.Errorf("this known issue has no expected failure, lacks a column, or is listed twice: %s", row)
			continue
		}
		delete(unlisted, issue[1])
	}
	for id := range unlisted {
		t.Errorf("%s is an expected failure, and not in %s", id, knownIssues)
	}
}
