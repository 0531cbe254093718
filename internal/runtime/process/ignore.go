package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// ignoreFiles are in the order of preference. Only the first that exists is read.
var ignoreFiles = []string{".forktreeignore", ".dockerignore"}

// ignoreRules say which of a folder's files stay on the client. The syntax is Docker's.
type ignoreRules struct {
	file       string // "" if the folder has none
	matcher    *patternmatcher.PatternMatcher
	exceptions []string // the patterns that bring files back, without their "!"
	exclusions []string // the others
}

// readIgnoreRules takes the manifest's ship as exceptions at the end of the ignore file.
func readIgnoreRules(dir string, ship []string) (rules ignoreRules, err error) {
	var patterns []string
	for _, name := range ignoreFiles {
		if _, err := os.Lstat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue // a link that leads nowhere is an error, since what it listed would ship
		}
		if patterns, err = readPatterns(filepath.Join(dir, name)); err != nil {
			return rules, err
		}
		rules.file = name
		break
	}
	for _, pattern := range ship {
		patterns = append(patterns, "!"+strings.TrimPrefix(path.Clean(pattern), "/"))
	}
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "!" {
			return rules, fmt.Errorf("%s: %q is not a pattern such as logs or **/*.tmp", filepath.Join(dir, rules.file), pattern)
		}
		if exception, ok := strings.CutPrefix(pattern, "!"); ok {
			rules.exceptions = append(rules.exceptions, exception)
		} else {
			rules.exclusions = append(rules.exclusions, pattern)
		}
	}
	rules.matcher, err = patternmatcher.New(patterns)
	return rules, err
}

func readPatterns(name string) ([]string, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	patterns, err := ignorefile.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", name, err)
	}
	return patterns, nil
}

// A selection divides a folder's entries. Each folder comes before what it holds.
type selection struct {
	kept    []string
	has     map[string]bool // kept, as a set
	ignored []string        // a folder that is ignored whole stands for what it holds
	links   []string        // those of kept that are symbolic links
	dotenvs []string        // those of kept that may hold secrets
}

// selectFrom applies the rules to dir. The zero rules ignore nothing.
func (r ignoreRules) selectFrom(dir string, withGit bool) (s selection, err error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return s, err
	}
	defer root.Close()
	s.has = map[string]bool{".": true}
	var keep func(name string)
	keep = func(name string) {
		if !s.has[name] {
			keep(path.Dir(name)) // an exception may lie in an ignored folder
			s.has[name], s.kept = true, append(s.kept, name)
		}
	}
	err = archive.Walk(root, ".", archive.MaxListing, func(name string, info fs.FileInfo) error {
		if name == "." {
			return nil
		}
		if info.Name() == ".git" && !withGit {
			return fs.SkipDir
		}
		ignored, err := r.ignores(name)
		if err != nil {
			return err
		}
		secret := isDotenv(name) && !isVirtualenv(root, name)
		if secret && !ignored && namesDotenv(r.exclusions, name) && !namesDotenv(r.exceptions, name) {
			s.ignored = append(s.ignored, name)
			return fs.SkipDir // only an exception that names it brings it back, and not one for a folder around it
		}
		if ignored {
			s.ignored = append(s.ignored, name)
			if !slices.ContainsFunc(r.exceptions, func(pattern string) bool { return mayMatchInside(pattern, name) }) {
				return fs.SkipDir
			}
			return nil
		}
		keep(name)
		if info.Mode().Type() == fs.ModeSymlink {
			s.links = append(s.links, name)
		}
		if secret {
			s.dotenvs = append(s.dotenvs, name)
		}
		return nil
	})
	if err != nil {
		return s, fmt.Errorf("listing %s: %w", dir, err)
	}
	s.ignored = slices.DeleteFunc(s.ignored, func(name string) bool { return s.has[name] || !s.has[path.Dir(name)] })
	return s, nil
}

func (r ignoreRules) ignores(name string) (bool, error) {
	if r.matcher == nil {
		return false, nil
	}
	return r.matcher.MatchesOrParentMatches(name)
}

// mayMatchInside spares a walk through an ignored folder, which may be huge or unreadable.
func mayMatchInside(pattern, folder string) bool {
	steps := strings.Split(pattern, "/")
	for name := range strings.SplitSeq(folder, "/") {
		if strings.Contains(steps[0], "**") {
			return true
		}
		if matches, _ := path.Match(steps[0], name); !matches || len(steps) == 1 {
			return false
		}
		steps = steps[1:]
	}
	return true
}

var (
	dotenvName   = regexp.MustCompile(`(?i)^#?\.envs?($|[^a-z])`) // editors' copies too, such as .env~ and #.env#
	templateName = regexp.MustCompile(`(?i)[._-](examples?|samples?|template|tmpl|tpl|dist|defaults?|schema)($|[._-])`)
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
func isVirtualenv(root *os.Root, name string) bool {
	_, err := root.Lstat(path.Join(name, "bin"))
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

// checkDotenvs refuses those that no exception names.
func (r ignoreRules) checkDotenvs(dir string, dotenvs []string, built bool) error {
	undecided := slices.DeleteFunc(slices.Clone(dotenvs), func(name string) bool { return namesDotenv(r.exceptions, name) })
	if len(undecided) == 0 {
		return nil
	}
	line := undecided[0]
	if strings.HasPrefix(line, "#") {
		line = "/" + line // or it would be a comment
	}
	leaveOut := fmt.Sprintf("put the line %q in %s", line, filepath.Join(dir, cmp.Or(r.file, ignoreFiles[0])))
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
		"To leave it out, %s; `forktree secret set` and secret_env give a server its secrets.\n"+
		"To ship it, put this line in %s:\nship: [%s]",
		listOf(undecided), leaveOut, manifest.FileName, strings.Join(items, ", "))
}

// neededButIgnored returns a file of dir that the rules keep from shipping though the command or a link names it, and which does.
func (r ignoreRules) neededButIgnored(dir, built string, command []string, shipped selection) (user, name string) {
	isLost := func(name string) bool {
		ignored, _ := r.ignores(name)
		_, here := os.Lstat(filepath.Join(dir, name))
		_, there := os.Lstat(filepath.Join(built, name))
		return filepath.IsLocal(name) && name != "." && ignored && here == nil && !shipped.has[name] && (built == dir || there != nil)
	}
	for _, word := range command {
		// A bare word, such as "node" or "start", may only happen to be a file's name.
		name := filepath.Clean(strings.TrimPrefix(word, "/"+appPath+"/"))
		if strings.ContainsAny(word, "./") && isLost(name) {
			return "the command", name
		}
	}
	for _, link := range shipped.links {
		target, err := os.Readlink(filepath.Join(built, link))
		if name := filepath.Join(filepath.Dir(link), target); err == nil && !filepath.IsAbs(target) && isLost(name) {
			return "the link " + link, name
		}
	}
	return "", ""
}

// listOf names the first few.
func listOf(names []string) string {
	const most = 12
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
