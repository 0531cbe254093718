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
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/forktree/forktree/internal/manifest"
)

// mostTextBytes is far above any key or file of settings. Larger files are not read.
const mostTextBytes = 64 << 10

var (
	// Either of these is proof by itself.
	loginFileName = regexp.MustCompile(`^(id_(rsa|dsa|ecdsa|ed25519)(_sk)?|[._]netrc|\.pgpass|\.git-credentials)$`)
	privateKey    = regexp.MustCompile(`(?s)^\s*(-----BEGIN |Bag Attributes).*PRIVATE KEY( BLOCK)?-----|^\s*\{.*"-----BEGIN [A-Z ]*PRIVATE KEY-----\\n\w`)

	// These are signs.
	secretName = regexp.MustCompile(`(?i)(^|[._-])(secrets?|credentials?|creds|passwords?|token|keys?|service[_-]?account)` +
		`(([._-][^.]*)*\.(json|ya?ml|toml|ini|cfg|conf|properties|xml|txt|csv|pem))?$|\.(p12|pfx|keystore)$`)
	toolSettingsName = regexp.MustCompile(`^(\.npmrc|\.yarnrc(\.yml)?|\.pypirc|\.my\.cnf|\.s3cfg|auth\.json)$`)
	secretSetting    = regexp.MustCompile(`(?im)(secret|token|passw(or)?d|(api|access|private|secret)[_-]?key|_auth)["']?[ \t]*[:=][ \t]*` +
		`(["'][^"'\s$<{]{4,}["']|[\w/+=.-]{4,}\s*$)|://[^/\s:]+:[^/\s@$<{]+@`)

	amongTests = regexp.MustCompile(`(^|/)(tests?|testdata|spec|fixtures|__\w+__)/`) // whose keys are made up
)

// CheckSecrets refuses the names, of all that is about to ship, which hold secrets and which no exception names. They are in
// built, which is dir or the copy in which a build has run. It returns those that ship although git ignores them.
func (r Rules) CheckSecrets(dir, built string, names []string) (untracked []string, err error) {
	git := newGitRules(dir)
	var secrets, undecided []string
	for _, name := range names {
		inSecretFolder := slices.ContainsFunc(secrets, func(folder string) bool { return strings.HasPrefix(name, folder+"/") })
		if inSecretFolder || inPackage.MatchString(name) {
			continue
		}
		isUntracked := git.singlesOut(name)
		switch {
		case holdsSecret(built, name, isUntracked):
			if secrets = append(secrets, name); !r.asksFor(name) {
				undecided = append(undecided, name)
			}
		case isUntracked && !r.asksFor(name):
			untracked = append(untracked, name)
		}
	}
	if len(undecided) == 0 {
		return untracked, nil
	}
	_, absent := os.Lstat(filepath.Join(dir, undecided[0]))
	err = r.refusal(dir, undecided, absent != nil)
	if built != dir && absent == nil {
		err = fmt.Errorf("%w\nIf only the build needs it, have the build remove it", err)
	}
	return nil, err
}

// holdsSecret takes proof, or two of three signs: the name, a password among the contents, and that git ignores it.
func holdsSecret(dir, name string, isUntracked bool) bool {
	base := path.Base(name)
	if isTemplate(base) || amongTests.MatchString(name) && !isUntracked {
		return false
	}
	text, isNamed := smallText(filepath.Join(dir, name)), secretName.MatchString(base)
	if loginFileName.MatchString(base) || isNamed && isUntracked || strings.Contains(text, "PRIVATE KEY") && privateKey.MatchString(text) {
		return true
	}
	return (isNamed || isUntracked || toolSettingsName.MatchString(base)) && secretSetting.MatchString(text)
}

// smallText returns nothing for what is large, binary, unreadable or no regular file.
func smallText(name string) string {
	if info, err := os.Lstat(name); err != nil || !info.Mode().IsRegular() || info.Size() > mostTextBytes {
		return ""
	}
	raw, _ := os.ReadFile(name) // packing it reports the error
	text, _, _ := transform.String(unicode.BOMOverride(transform.Nop), string(raw))
	if strings.Contains(text, "\x00") {
		return ""
	}
	return text
}

// asksFor reports whether an exception is for this very name. One for a folder around it does not show that it was thought of.
func (r Rules) asksFor(name string) bool {
	return slices.ContainsFunc(r.exceptions, func(pattern string) bool {
		itself, _ := path.Match(path.Base(pattern), path.Base(name)) // the patterns were checked as they were read
		if !itself || strings.HasPrefix(path.Base(pattern), "*") && !slices.Contains(r.ship, pattern) {
			return false
		}
		matches, _ := patternmatcher.MatchesOrParentMatches(name, []string{pattern})
		return matches
	})
}

// refusal says how to leave the secrets out, and how to ship them.
func (r Rules) refusal(dir string, secrets []string, built bool) error {
	line := secrets[0]
	if strings.HasPrefix(line, "#") {
		line = "/" + line // or it would be a comment
	}
	leaveOut := fmt.Sprintf("put the line %q in %s", line, filepath.Join(dir, cmp.Or(r.File, ignoreFiles[0])))
	if built {
		leaveOut = "have the build, which made it, remove it"
	}
	items := slices.Clone(secrets)
	for i, name := range items {
		if strings.ContainsAny(name, "#,: ") {
			items[i] = strconv.Quote(name)
		}
	}
	return fmt.Errorf("%s may hold secrets, and would be copied to every node.\n"+
		"To leave it out, %s; `forktree secret set` gives a function its secrets, and secret_env passes them to a server.\n"+
		"To ship it, put this line in %s:\nship: [%s]",
		listOf(secrets), leaveOut, manifest.FileName, strings.Join(items, ", "))
}

// ShippedUntracked tells the author of files that a commit would not have shown.
func (r Rules) ShippedUntracked(names []string) string {
	return fmt.Sprintf("Shipped, although git ignores it: %s. To leave any of that out, list it in %s.", listOf(names), cmp.Or(r.File, ignoreFiles[0]))
}
