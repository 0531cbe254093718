package process

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/ignore"
	"github.com/forktree/forktree/internal/runtime/process/archive"
)

// A selection divides a folder's entries. Each folder comes before what it holds.
type selection struct {
	kept    []string
	has     map[string]bool // kept, as a set
	ignored []string        // a folder that is ignored whole stands for what it holds
	links   []string        // those of kept that are symbolic links
	dotenvs []string        // those of kept that may hold secrets
}

// selectFrom applies the rules to dir. The zero rules ignore nothing.
func selectFrom(rules ignore.Rules, dir string, withGit bool) (s selection, err error) {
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
		verdict, err := rules.Judge(dir, name)
		if err != nil {
			return err
		}
		switch verdict {
		case ignore.Ignored:
			s.ignored = append(s.ignored, name)
			return fs.SkipDir
		case ignore.PartlyIgnored:
			s.ignored = append(s.ignored, name)
			return nil
		}
		keep(name)
		if info.Mode().Type() == fs.ModeSymlink {
			s.links = append(s.links, name)
		}
		if verdict == ignore.Dotenv {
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

// neededButIgnored returns a file of dir that the rules keep from shipping though the command or a link names it, and which does.
func neededButIgnored(rules ignore.Rules, dir, built string, command []string, shipped selection) (user, name string) {
	isLost := func(name string) bool {
		ignored, _ := rules.Lists(name)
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
