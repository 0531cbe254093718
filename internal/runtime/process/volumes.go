package process

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// What a container writes in a Volume outlasts it, and nothing that a clone writes does.
// So clones cannot write in one, unless it is scratch, and a server that is seen to is refused.

// alwaysScratch are the folders whose contents no program may count on finding again.
var alwaysScratch = slices.Concat([]string{"/var/tmp", "/var/cache", "/run", "/var/run"}, warden.ImageMounts)

func isWithin(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		return strings.HasPrefix(name+"/", strings.TrimSuffix(folder, "/")+"/")
	})
}

// makeVolumes makes those that the image has no folder for, as container runtimes do.
func (c *container) makeVolumes(tree *rootfs.Tree) error {
	c.volumes = map[string]string{}
	for declared := range c.bundle.Config.Volumes {
		name := path.Join("/", declared)
		real, err := tree.RealPath(name)
		if err != nil {
			if err = tree.MkdirAll(name); err == nil {
				real, err = tree.RealPath(name)
			}
		}
		if err != nil {
			return fmt.Errorf("making the Volume %s: %w", name, err)
		}
		if !isWithin(name, alwaysScratch...) && !isWithin(real, warden.ImageMounts...) {
			c.volumes[name] = real
		}
	}
	return nil
}

// checkVolumesStayed keeps a warden from following a link that the server has put in a Volume's place.
func (c *container) checkVolumesStayed(tree *rootfs.Tree) error {
	for name, was := range c.volumes {
		if now, err := tree.RealPath(was); err != nil || now != was {
			return fmt.Errorf("the server has removed or replaced the image's Volume %s; leave the folder itself in place, as a container must", name)
		}
	}
	return nil
}

// judgeVolumes takes the files that requests write, or are likely to.
func (w *warmup) judgeVolumes(written []string) error {
	if w.container == nil {
		return nil
	}
	volumes := w.container.volumes
	maps.DeleteFunc(volumes, func(name, _ string) bool {
		return slices.ContainsFunc(w.fn.ScratchVolumes, func(scratch string) bool { return path.Clean(scratch) == name })
	})
	for _, name := range slices.Sorted(maps.Keys(volumes)) {
		if i := slices.IndexFunc(written, func(file string) bool { return isWithin(file, volumes[name]) && !isWithin(file, warden.ImageMounts...) }); i >= 0 {
			return fmt.Errorf("the server writes to %s, in the image's Volume %s. %s", written[i], name, w.volumeAdvice(name))
		}
	}
	if names := slices.Sorted(maps.Keys(volumes)); len(names) > 0 {
		w.warn(fmt.Sprintf("clones cannot write in the image's Volumes (%s), and a request that tries fails with EROFS. %s", strings.Join(names, ", "), w.volumeAdvice(names...)))
	}
	return nil
}

func (w *warmup) volumeAdvice(names ...string) string {
	list, _ := json.Marshal(slices.Concat(w.fn.ScratchVolumes, names)) // strings cannot fail
	return fmt.Sprintf("A clone's files are its own and end with it, so keep what must last in a database. "+
		"If all that is written there may be lost, say so in the manifest: `scratch_volumes: %s`", list)
}
