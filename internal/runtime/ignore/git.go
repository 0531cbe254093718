package ignore

import (
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/moby/patternmatcher"
)

// gitRules say what the author keeps out of version control. That is built output and installed packages as well as
// secrets, so it is a sign of a secret, and no reason to leave a file out.
type gitRules struct {
	top      string // the repository's root, or else the function's folder
	below    string // the function's folder, from top
	byFolder map[string]*patternmatcher.PatternMatcher
	patterns map[string][]string // in force in each folder that has been read, in Docker's syntax and from top
}

func newGitRules(dir string) *gitRules {
	g := &gitRules{top: dir, byFolder: map[string]*patternmatcher.PatternMatcher{}, patterns: map[string][]string{}}
	full, err := filepath.Abs(dir)
	for top := full; err == nil && top != filepath.Dir(top); top = filepath.Dir(top) {
		if _, err := os.Lstat(filepath.Join(top, ".git")); err == nil {
			g.top, g.below = top, strings.TrimPrefix(full[len(top):], "/")
			break
		}
	}
	return g
}

// singlesOut reports whether git ignores name for its own sake, and not along with its folder.
func (g *gitRules) singlesOut(name string) bool {
	name = path.Join(g.below, name)
	folder := path.Dir(name)
	g.read(folder)
	ignored, _ := g.byFolder[folder].MatchesOrParentMatches(name) // the patterns were checked as they were read
	withFolder, _ := g.byFolder[folder].MatchesOrParentMatches(folder)
	return ignored && (folder == "." || !withFolder)
}

// read passes over what git would: a file that cannot be read, and a line that is no pattern.
func (g *gitRules) read(folder string) {
	if g.byFolder[folder] != nil {
		return
	}
	var inherited, own []string
	if folder != "." {
		g.read(path.Dir(folder))
		inherited, g.byFolder[folder] = g.patterns[path.Dir(folder)], g.byFolder[path.Dir(folder)]
	}
	for line := range strings.Lines(smallText(filepath.Join(g.top, folder, ".gitignore"))) {
		if pattern := inDockersSyntax(folder, strings.TrimRight(line, " \r\n")); pattern != "" {
			own = append(own, pattern)
		}
	}
	g.patterns[folder] = append(inherited[:len(inherited):len(inherited)], own...)
	if own != nil || folder == "." {
		g.byFolder[folder], _ = patternmatcher.New(g.patterns[folder]) // each has passed by itself
	}
}

// inDockersSyntax translates a line of the .gitignore in folder. A pattern for all that a folder holds becomes one for the folder.
func inDockersSyntax(folder, line string) string {
	pattern, isException := strings.CutPrefix(line, "!")
	pattern = strings.TrimSuffix(pattern, "/")
	if strings.Trim(pattern, "*/") == "" || strings.HasPrefix(line, "#") {
		return ""
	}
	if !strings.Contains(pattern, "/") {
		pattern = "**/" + pattern
	}
	for strings.Trim(path.Base(pattern), "*") == "" {
		pattern = path.Dir(pattern)
	}
	pattern = path.Join(folder, pattern)
	if _, err := patternmatcher.MatchesOrParentMatches("x", []string{pattern}); err != nil {
		return ""
	}
	if isException {
		return "!" + pattern
	}
	return pattern
}
