package wasm

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/ignore"
)

// ignoredFiles are files that go:embed would take, and that the ignore file of dir leaves out.
type ignoredFiles struct {
	dir   string
	rules ignore.Rules
	names []string
}

// ignoredEmbeds applies the ignore files to all that the package in dir embeds, and refuses a secret that would ship unasked.
func ignoredEmbeds(ctx context.Context, dir string, ship []string, tagsFlag string) (all []ignoredFiles, err error) {
	embedded, err := embeddedFiles(ctx, dir, tagsFlag)
	if err != nil {
		return nil, err
	}
	for _, folder := range slices.Sorted(maps.Keys(embedded)) {
		rules, err := ignore.Read(folder, ship)
		if err != nil {
			return nil, err
		}
		names, err := ignoredAmong(rules, folder, embedded[folder])
		if err != nil {
			return nil, err
		}
		if len(names) > 0 {
			all = append(all, ignoredFiles{folder, rules, names})
		}
	}
	return all, nil
}

func ignoredAmong(rules ignore.Rules, dir string, files []string) (ignored []string, err error) {
	var dotenvs, shipped []string
nextFile:
	for _, file := range files {
		var name string
		var onTheWay []string
		for step := range strings.SplitSeq(file, "/") {
			name = path.Join(name, step)
			verdict, err := rules.Judge(dir, name)
			switch {
			case err != nil:
				return nil, err
			case verdict == ignore.Ignored, verdict == ignore.PartlyIgnored && name == file:
				ignored = append(ignored, file)
				continue nextFile
			case verdict == ignore.Dotenv:
				onTheWay = append(onTheWay, name)
			}
		}
		dotenvs, shipped = append(dotenvs, onTheWay...), append(shipped, file)
	}
	slices.Sort(dotenvs)
	if err := rules.CheckDotenvs(dir, slices.Compact(dotenvs), false); err != nil {
		return nil, err
	}
	_, err = rules.CheckSecrets(dir, dir, shipped)
	return ignored, err
}

// listedPackage is what "go list" says of a package.
type listedPackage struct {
	Dir        string
	DepOnly    bool
	EmbedFiles []string
	Module     struct {
		Dir     string
		Main    bool
		Replace *struct{ Version string }
	}
}

// isLocal tells the author's own source from what Go downloaded.
func (p listedPackage) isLocal() bool {
	return p.Module.Main || p.Module.Replace != nil && p.Module.Replace.Version == ""
}

// embeddedFiles groups the embedded files by the folder whose ignore file rules them: the function's, or else their module's.
func embeddedFiles(ctx context.Context, dir, tagsFlag string) (map[string][]string, error) {
	list := exec.CommandContext(ctx, "go", "list", "-e", "-deps", "-json=Dir,DepOnly,EmbedFiles,Module", tagsFlag, ".")
	var complaint bytes.Buffer
	list.Dir, list.Stderr, list.Env = dir, &complaint, append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	output, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("building %s: %w\n%s", dir, err, bytes.TrimSpace(complaint.Bytes()))
	}
	var packages []listedPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var p listedPackage
		if err := decoder.Decode(&p); err != nil {
			return nil, fmt.Errorf("go list: %w", err)
		}
		if !p.DepOnly {
			dir = p.Dir // as Go spells it
		}
		if p.isLocal() || !p.DepOnly {
			packages = append(packages, p)
		}
	}
	files := map[string][]string{}
	for _, p := range packages {
		for _, file := range p.EmbedFiles {
			for _, folder := range []string{dir, p.Module.Dir, p.Dir} { // a vendored package lies outside its module's folder
				if name, err := filepath.Rel(folder, filepath.Join(p.Dir, file)); err == nil && filepath.IsLocal(name) {
					files[folder] = append(files[folder], name)
					break
				}
			}
		}
	}
	return files, nil
}
