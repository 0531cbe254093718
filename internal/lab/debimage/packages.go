package debimage

import (
	"archive/tar"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
)

// Shell is the packages that a script which starts a server is likely to need.
var Shell = []string{"bash", "dash", "coreutils", "grep", "sed"}

// leftOut is what slim images do without.
var leftOut = regexp.MustCompile(`^/(usr/(share/(doc|man|info|locale)|include|lib/node_modules)|proc|sys|dev)(/|$)`)

// Packages returns a layer with the files of installed packages, and of all that they depend on.
func Packages(names ...string) (v1.Layer, error) {
	all, err := WithDependencies(names)
	if err != nil {
		return nil, err
	}
	listed, err := exec.Command("dpkg-query", append([]string{"--listfiles"}, all...)...).Output()
	if err != nil {
		return nil, fmt.Errorf("listing the files of %v: %w", names, err)
	}
	files := map[string]bool{}
	for _, name := range append(strings.Split(string(listed), "\n"), "/bin", "/sbin", "/lib", "/lib64", "/tmp") {
		if strings.HasPrefix(name, "/") && name != "/." && !leftOut.MatchString(name) {
			addPath(files, name)
		}
	}
	addAlternatives(files)
	return Layer(func(out *tar.Writer) error {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if err := addFile(out, name, name, 0); err != nil {
				return err
			}
		}
		return errors.Join(
			AddText(out, "etc/passwd", fmt.Sprintf("root:x:0:0::/root:/bin/sh\napp:x:%d:%[1]d::/home/app:/bin/sh\n", AppUser)),
			AddText(out, "etc/group", fmt.Sprintf("root:x:0:\nstaff:x:50:app\napp:x:%d:\n", AppUser)),
		)
	})
}

// addPath adds a file that exists by its real path, with its folders.
func addPath(files map[string]bool, name string) {
	dir, err := filepath.EvalSymlinks(filepath.Dir(name))
	if _, missing := os.Lstat(name); err != nil || missing != nil {
		return
	}
	for name = filepath.Join(dir, filepath.Base(name)); name != "/"; name = filepath.Dir(name) {
		files[name] = true
	}
}

// addAlternatives adds links such as /usr/bin/java, which belong to no package.
func addAlternatives(files map[string]bool) {
	for _, pattern := range []string{"/etc/alternatives/*", "/usr/bin/*"} {
		names, _ := filepath.Glob(pattern) // the patterns are well formed
		for _, name := range names {
			if target, err := os.Readlink(name); err == nil && files[target] {
				addPath(files, name)
			}
		}
	}
}

// PackageOf returns the name of the package that has a program of $PATH.
func PackageOf(program string) (string, error) {
	file, err := exec.LookPath(program)
	if err == nil {
		file, err = filepath.EvalSymlinks(file)
	}
	if err != nil {
		return "", err
	}
	found, err := exec.Command("dpkg-query", "--search", file).Output()
	if err != nil {
		return "", fmt.Errorf("no package has %s: %w", file, err)
	}
	return packageName.FindString(string(found)), nil
}

// Installed reports whether this machine has the packages.
func Installed(names ...string) bool {
	_, err := WithDependencies(names)
	return err == nil
}

var packageName = regexp.MustCompile(`^[a-z0-9.+-]+`)

// WithDependencies lists installed packages, and all that they depend on.
func WithDependencies(names []string) ([]string, error) {
	table, err := exec.Command("dpkg-query", "--show", "--showformat", "${db:Status-Status}\t${Package}\t${Provides}\t${Pre-Depends},${Depends}\n").Output()
	if err != nil {
		return nil, fmt.Errorf("asking dpkg for the installed packages: %w", err)
	}
	providers, needs := map[string]string{}, map[string][]string{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, "\t"); fields[0] == "installed" {
			providers[fields[1]], needs[fields[1]] = fields[1], strings.Split(fields[3], ",")
			for provided := range strings.SplitSeq(fields[2], ", ") {
				if name := packageName.FindString(provided); name != "" && providers[name] == "" {
					providers[name] = fields[1]
				}
			}
		}
	}
	found := map[string]bool{}
	var add func(choices string) bool
	add = func(choices string) bool {
		for choice := range strings.SplitSeq(choices, "|") {
			if name := providers[packageName.FindString(strings.TrimSpace(choice))]; found[name] {
				return true
			} else if name != "" {
				found[name] = true
				for _, need := range needs[name] {
					add(need)
				}
				return true
			}
		}
		return false
	}
	for _, name := range names {
		if !add(name) {
			return nil, fmt.Errorf("the package %s is not installed", name)
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}
