package process

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/forktree/forktree/internal/runtime/process/oci"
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

// makeVolumes makes those that the image has no folder for, as container runtimes do. It
// returns the real paths of those that are not scratch, by the image's names.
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
		if !isWithin(name, alwaysScratch...) && !isWithin(real, warden.ImageMounts...) {
			volumes[name] = real
		}
	}
	return volumes, nil
}

// findVolumes is for a snapshot from before they were listed. It still has the image's configuration.
func (s *savedImage) findVolumes(index rootfs.Index, memory io.ReaderAt) error {
	bundle := io.NewSectionReader(memory, s.Start, s.BundleBytes)
	config, _, err := oci.ReadConfig(bundle)
	if err != nil || len(config.Volumes) == 0 {
		return err
	}
	volumes, err := makeVolumes(index.Tree(bundle, nil), config)
	s.ReadOnly, s.unchecked = slices.Sorted(maps.Values(volumes)), len(volumes) > 0
	return err
}

// explain adds to the error of a restore. One fails if the parent had a file in a Volume open for writing.
func (s *savedImage) explain(err error) error {
	if !s.unchecked {
		return err
	}
	return fmt.Errorf("%w. The snapshot is from an earlier release, which let the server write in its image's Volumes (%s); "+
		"if it has a file open there, deploy it again", err, strings.Join(s.ReadOnly, ", "))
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
