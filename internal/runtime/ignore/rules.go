// Package ignore says which of a function's files stay on the machine that deploys it.
package ignore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/forktree/forktree/internal/manifest"
)

// ignoreFiles are in the order of preference. Only the first that exists is read.
var ignoreFiles = []string{".forktreeignore", ".dockerignore"}

// Rules say which of a folder's files stay on the client. The syntax is Docker's.
type Rules struct {
	File       string // "" if the folder has none
	matcher    *patternmatcher.PatternMatcher
	exceptions []string // the patterns that bring files back, without their "!"
	exclusions []string // the others
	ship       []string // the exceptions that the manifest gives
}

// Read takes the manifest's ship as exceptions at the end of the ignore file.
func Read(dir string, ship []string) (rules Rules, err error) {
	var patterns []string
	for _, name := range ignoreFiles {
		if _, err := os.Lstat(filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			continue // a link that leads nowhere is an error, since what it listed would ship
		}
		if patterns, err = readPatterns(filepath.Join(dir, name)); err != nil {
			return rules, err
		}
		rules.File = name
		break
	}
	for _, pattern := range ship {
		pattern = strings.TrimPrefix(path.Clean(pattern), "/")
		patterns, rules.ship = append(patterns, "!"+pattern), append(rules.ship, pattern)
	}
	for _, pattern := range patterns {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "!" {
			return rules, fmt.Errorf("%s: %q is not a pattern such as logs or **/*.tmp", filepath.Join(dir, rules.File), pattern)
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

// A Verdict says what becomes of one file or folder.
type Verdict int

const (
	Ships         Verdict = iota
	Dotenv                // ships only if CheckDotenvs passes it
	Ignored               // with all that it holds
	PartlyIgnored         // an exception may match something in it
)

// Judge takes a name within dir. It leaves the folders around that name to the caller.
func (r Rules) Judge(dir, name string) (Verdict, error) {
	listed, err := r.Lists(name)
	switch {
	case err != nil:
		return Ignored, err
	case listed && slices.ContainsFunc(r.exceptions, func(pattern string) bool { return mayMatchInside(pattern, name) }):
		return PartlyIgnored, nil
	case listed:
		return Ignored, nil
	case !isDotenv(name) || isVirtualenv(filepath.Join(dir, name)):
		return Ships, nil
	case namesDotenv(r.exclusions, name) && !namesDotenv(r.exceptions, name):
		return Ignored, nil // only an exception that names it brings it back, and not one for a folder around it
	}
	return Dotenv, nil
}

// Lists reports whether the patterns leave name out.
func (r Rules) Lists(name string) (bool, error) {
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

// ShipAdvice tells how to bring an ignored file back.
const ShipAdvice = "If any of that is needed, name it under ship in " + manifest.FileName

// LeftOut tells the author which files did not ship.
func (r Rules) LeftOut(names []string) string {
	return fmt.Sprintf("Left out, as %s says: %s. %s", r.File, listOf(names), ShipAdvice)
}

// BuiltWithout gives a likely cause of a build's failure.
func (r Rules) BuiltWithout(names []string) string {
	return fmt.Sprintf("The build ran without %s, which %s lists. %s", listOf(names), r.File, ShipAdvice)
}

// listOf names the first few.
func listOf(names []string) string {
	const most = 12
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
