package process

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/forktree/forktree/internal/image"
	"github.com/forktree/forktree/internal/runtime/process/archive"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
)

// A snapshot's code is an archive of these paths in a jail.
const (
	appPath        = "app"
	hostsPath      = "etc/hosts"
	checkpointPath = criu.Images + "/forktree.json"
	namesPath      = criu.Images + "/names"       // the hosts that wildcards allowed the parent, one to a line
	scratchPath    = criu.Images + "/scratch.tar" // each clone gets a /tmp and a /dev/shm of its own from it
	tmpPath        = criu.Images + "/tmp.tar"     // what an older snapshot has instead
)

var codePaths = []string{criu.Images, hostsPath, appPath, reseed.Dir}

// A template is a snapshot's code, unpacked once for all of a node's clones.
type template struct {
	tool       *criu.Tool
	jail       *jail.Jail
	checkpoint criu.Checkpoint
	image      savedImage // zero without a container image
	platform   platform   // a trial clone's has only Reconnects
	scratch    string     // scratchPath or tmpPath
	secrets    *secretFiles
	names      []string
}

// template returns the image's, which lasts as long as the image does. The
// image's code must be there.
func (r *processRuntime) template(img *image.Image) (*template, error) {
	forget := func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.templates, img)
	}
	r.mu.Lock()
	get := r.templates[img]
	if get == nil {
		get = sync.OnceValues(func() (*template, error) {
			var t *template
			err := r.fit(img.Manifest()).Err
			if err == nil {
				t, err = r.unpack(io.NewSectionReader(img.CodeFile(), 0, img.Manifest().CodeBytes), imageReader{r.ctx, img})
			}
			if err != nil {
				forget()
				return nil, err
			}
			_ = json.Unmarshal(img.Manifest().State, &t.platform) // fit has read it
			r.spawn(func() {
				r.followSecrets(t.secrets, img.Lost())
				forget()
				t.jail.Close()
			})
			return t, nil
		})
		r.templates[img] = get
	}
	r.mu.Unlock()
	return get()
}

// spareCells wait for each image's next clones. Each takes about 5 MB.
const spareCells = 2

// Ready implements runtime.Readier.
func (r *processRuntime) Ready(img *image.Image) {
	r.spawn(func() {
		select {
		case <-img.CodeReady():
			if t, err := r.template(img); err == nil { // Clone would try again, and say why not
				t.jail.KeepSpares(spareCells)
			}
		case <-img.Lost():
		case <-r.ctx.Done():
		}
	})
}

// unpack reads memory only if the snapshot has a container image.
func (r *processRuntime) unpack(code io.Reader, memory io.ReaderAt) (_ *template, err error) {
	t := &template{scratch: scratchPath}
	if t.tool, err = r.criu(); err != nil {
		return nil, err
	}
	if t.jail, err = t.tool.NewJail(); err != nil {
		return nil, err
	}
	if err = archive.Unpack(bufio.NewReaderSize(code, 128<<10), t.jail.Root, -1); err == nil {
		text, readErr := t.jail.Root.ReadFile(checkpointPath)
		err = errors.Join(readErr, json.Unmarshal(text, &t.checkpoint), t.image.mount(t.jail, memory))
		err = errors.Join(err, t.jail.NameUser(t.checkpoint.Account), criu.Check(t.jail.Root, t.checkpoint.Account))
	}
	if err == nil {
		names, _ := t.jail.Root.ReadFile(namesPath) // an older snapshot has none
		if _, missing := t.jail.Root.Stat(scratchPath); missing != nil {
			t.scratch = tmpPath
		}
		t.names = strings.Fields(string(names))
		t.secrets, err = restoreSecretFiles(t.jail.Root)
	}
	if err != nil {
		t.jail.Close()
		return nil, fmt.Errorf("unpacking the snapshot's files: %w", err)
	}
	return t, nil
}
