package ignore

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/patternmatcher"

	"github.com/forktree/forktree/internal/manifest"
)

var (
	dotenvName   = regexp.MustCompile(`(?i)^#?\.env(s|rc)?($|[^a-z])|\.env[~#]?$`) // editors' copies too, such as .env~ and #.env#
	templateName = regexp.MustCompile(`(?i)(^|[._-])(examples?|samples?|template|tmpl|tpl|dist|defaults?|schema)($|[._-])`)
	localName    = regexp.MustCompile(`(?i)[._-]local$`) // a template's filled-in copy
	inPackage    = regexp.MustCompile(`(^|/)((node_modules|site-packages|dist-packages|vendor|gems)/[^/]+|\.git)/`)
)

// isDotenv reports whether a file or folder is, by its name, one in which the author keeps secrets.
func isDotenv(name string) bool {
	base := path.Base(name)
	isTemplate := templateName.MatchString(base) && !localName.MatchString(base)
	return dotenvName.MatchString(base) && !isTemplate && !inPackage.MatchString(name)
}

// isVirtualenv tells Python's or conda's environment, which is often called .env, from a folder of secrets.
func isVirtualenv(folder string) bool {
	_, err := os.Lstat(filepath.Join(folder, "bin"))
	return err == nil
}

// namesDotenv reports whether a pattern that is about such files matches name.
// One for a folder around them does not show that they were thought of.
func namesDotenv(patterns []string, name string) bool {
	naming := slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		return !strings.Contains(strings.ToLower(pattern), ".env")
	})
	named, _ := patternmatcher.MatchesOrParentMatches(name, naming) // the patterns were checked as they were read
	return named
}

// CheckDotenvs refuses those that no exception names.
func (r Rules) CheckDotenvs(dir string, dotenvs []string, built bool) error {
	undecided := slices.DeleteFunc(slices.Clone(dotenvs), func(name string) bool { return namesDotenv(r.exceptions, name) })
	if len(undecided) == 0 {
		return nil
	}
	line := undecided[0]
	if strings.HasPrefix(line, "#") {
		line = "/" + line // or it would be a comment
	}
	leaveOut := fmt.Sprintf("put the line %q in %s", line, filepath.Join(dir, cmp.Or(r.File, ignoreFiles[0])))
	if built {
		leaveOut = "have the build, which made it, remove it"
	}
	items := slices.Clone(undecided)
	for i, name := range items {
		if strings.ContainsAny(name, "#,: ") {
			items[i] = strconv.Quote(name)
		}
	}
	return fmt.Errorf("%s may hold secrets, and would be copied to every node.\n"+
		"To leave it out, %s; `forktree secret set` gives a function its secrets, and secret_env passes them to a server.\n"+
		"To ship it, put this line in %s:\nship: [%s]",
		listOf(undecided), leaveOut, manifest.FileName, strings.Join(items, ", "))
}
