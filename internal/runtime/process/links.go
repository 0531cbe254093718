package process

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/forktree/forktree/internal/runtime/process/jail"
)

// checkLinks refuses a symbolic link that leads to something here and would not in a
// clone. built is the folder that is packed: source, or the copy that a build ran in,
// where a relative link out of source already dangles.
func checkLinks(source, built string, links []string) error {
	for _, name := range links {
		target, err := os.Readlink(filepath.Join(built, name))
		if err != nil {
			return err
		}
		original, _ := os.Readlink(filepath.Join(source, name)) // the build may have made it
		if breaksInClone(built, name, target) || original == target && breaksInClone(source, name, target) {
			return fmt.Errorf("%s is a link to %s, which a clone will not see: it has only the function's folder, as /app, "+
				"and its node's /usr and /opt; put a copy in the link's place, use a relative link within the folder, or remove it",
				filepath.Join(source, name), target)
		}
	}
	return nil
}

// breaksInClone judges one step of a link. A link in the folder that it leads to has its own turn.
func breaksInClone(dir, name, target string) bool {
	here, err := os.Stat(filepath.Join(dir, name))
	if err != nil {
		return false // it dangles here too
	}
	path := filepath.Clean(target)
	if !filepath.IsAbs(path) {
		path = filepath.Join("/", appPath, filepath.Dir(name), target)
	}
	if inApp, _ := filepath.Rel("/"+appPath, path); filepath.IsLocal(inApp) {
		path = filepath.Join(dir, inApp)
	} else if !jail.Has(path) {
		return true
	}
	there, err := os.Stat(path)
	return err != nil || !os.SameFile(here, there)
}
