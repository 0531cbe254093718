package ignore

import (
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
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
	return dotenvName.MatchString(base) && !isTemplate(base) && !inPackage.MatchString(name)
}

func isTemplate(base string) bool {
	return templateName.MatchString(base) && !localName.MatchString(base)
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
	return r.refusal(dir, undecided, built)
}
