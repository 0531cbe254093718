package process

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// What a container writes in a Volume outlasts it, and nothing that an instance writes does.
// So instances cannot write in one, unless it is scratch, and a server that is seen to is refused.

// alwaysScratch are the folders whose contents no program may count on finding again.
var alwaysScratch = slices.Concat([]string{"/var/tmp", "/var/cache", "/run", "/var/run"}, warden.ImageMounts)

func isWithin(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		return strings.HasPrefix(name+"/", strings.TrimSuffix(folder, "/")+"/")
	})
}

// makeVolumes makes those that the image has no folder for, as container runtimes do. It
// returns the real paths of all that lie in the image's files, by its names for them.
func makeVolumes(tree *rootfs.Tree, config v1.Config) (map[string]string, error) {
	volumes := map[string]string{}
	for declared := range config.Volumes {
		name := path.Join("/", declared)
		real, err := tree.RealPath(name)
		if err != nil {
			if err = tree.MkdirAll(name); err == nil {
				real, err = tree.RealPath(name)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("making the Volume %s: %w", name, err)
		}
		if !isWithin(real, warden.ImageMounts...) {
			volumes[name] = real
		}
	}
	return volumes, nil
}

// checkVolumesStayed keeps a warden from following a link that the server has put in a Volume's place.
func (c *container) checkVolumesStayed(tree *rootfs.Tree) error {
	moved := func(was string) bool {
		now, err := tree.RealPath(was)
		return err != nil || now != was
	}
	for name, was := range c.volumes {
		if slices.Contains(c.readOnly, was) && moved(was) {
			return fmt.Errorf("the server has removed or replaced the image's Volume %s; leave the folder itself in place, as a container must", name)
		}
	}
	c.writable = slices.DeleteFunc(c.writable, moved)
	return nil
}

// volumeMounts returns the real paths of those that are not scratch, and of the scratch ones inside these. It may be called on nil.
func (c *container) volumeMounts(fn manifest.Function) (readOnly, writable []string) {
	if c == nil {
		return nil, nil
	}
	for _, name := range c.lastingNames(fn) {
		readOnly = append(readOnly, c.volumes[name])
	}
	for _, real := range c.volumes {
		if !slices.Contains(readOnly, real) && isWithin(real, readOnly...) {
			writable = append(writable, real)
		}
	}
	slices.Sort(readOnly)
	slices.Sort(writable)
	return slices.Compact(readOnly), slices.Compact(writable)
}

// volumeOf returns the real path of the innermost that holds a file, or "".
func (c *container) volumeOf(file string) (innermost string) {
	for _, real := range c.volumes {
		if isWithin(file, real) && len(real) > len(innermost) {
			innermost = real
		}
	}
	return innermost
}

func (c *container) lastingNames(fn manifest.Function) []string {
	if c == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.volumes)), func(name string) bool {
		return isWithin(name, alwaysScratch...) || slices.ContainsFunc(fn.ScratchVolumes, func(scratch string) bool { return path.Clean(scratch) == name })
	})
}

// judgeVolumes takes the files that requests write, or are likely to. It may be called on nil.
func (c *container) judgeVolumes(fn manifest.Function, written []string, warn func(string)) error {
	names := c.lastingNames(fn)
	for _, name := range names {
		for _, file := range written {
			if c.volumeOf(file) == c.volumes[name] && !isWithin(file, warden.ImageMounts...) {
				return fmt.Errorf("the server writes to %s, in the image's Volume %s. %s", file, name, volumeAdvice(fn, name))
			}
		}
	}
	if len(names) > 0 {
		warn(fmt.Sprintf("instances cannot write in the image's Volumes (%s), and a request that tries fails with EROFS. %s",
			strings.Join(names, ", "), volumeAdvice(fn, names...)))
	}
	return nil
}

// judgeFiles is judgeVolumes, and also warns of the files elsewhere.
func (c *container) judgeFiles(fn manifest.Function, written []string, warn func(string)) error {
	err := c.judgeVolumes(fn, written, warn)
	if err == nil && len(written) > 0 {
		warn(filesWarning(written))
	}
	return err
}

// judgeVolumes also notes the mounts that clones will have.
func (w *warmup) judgeVolumes(written []string) error {
	if w.container == nil {
		return nil
	}
	w.container.readOnly, w.container.writable = w.container.volumeMounts(w.fn)
	return w.container.judgeVolumes(w.fn, written, w.warn)
}

// explainVolumes adds to an error of a replica's that a read-only Volume may have caused. It may be called on nil.
func (c *container) explainVolumes(fn manifest.Function, err error) error {
	names := c.lastingNames(fn)
	if err == nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("%w. Once the server is ready, it cannot write in the image's Volumes (%s). %s",
		err, strings.Join(names, ", "), volumeAdvice(fn, names...))
}

func volumeAdvice(fn manifest.Function, names ...string) string {
	list, _ := json.Marshal(slices.Concat(fn.ScratchVolumes, names)) // strings cannot fail
	return fmt.Sprintf("An instance's files are its own and end with it, so keep what must last in a database. "+
		"If all that is written there may be lost, say so in the manifest: `scratch_volumes: %s`", list)
}
