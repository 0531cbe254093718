package process

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/memory/image"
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
)

var codePaths = []string{criu.Images, hostsPath, appPath, reseed.Dir}

// A template is a snapshot's code, unpacked once for all of a node's clones.
type template struct {
	tool       *criu.Tool
	jail       *jail.Jail
	checkpoint criu.Checkpoint
	image      savedImage // zero without a container image
	platform   platform   // a trial clone's has only Reconnects
	secrets    *secretFiles
	names      []string
	hadSpare   atomic.Bool
}

// template returns the image's, which lasts as long as the image does. The
// image's code must be there.
func (r *processRuntime) template(img *image.Image) (*template, error) {
	return r.templates.get(img, func(forget func()) (*template, error) {
		p, err := readPlatform(img.Manifest())
		if err != nil {
			return nil, err
		}
		if err := r.canClone(p); err != nil {
			return nil, err
		}
		t, err := r.unpack(codeOf(img), imageReader{r.ctx, img})
		if err != nil {
			return nil, err
		}
		t.platform = p
		r.spawn(func() {
			r.followSecrets(t.secrets, img.Lost())
			forget()
			t.jail.Close()
		})
		return t, nil
	})
}

// perImage keeps one value for each image. The zero value works.
type perImage[T any] struct {
	mu     sync.Mutex
	values map[*image.Image]func() (T, error)
}

// get builds the value if there is none. That is kept until forget is called, and a failure is not kept.
func (p *perImage[T]) get(img *image.Image, build func(forget func()) (T, error)) (T, error) {
	forget := func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.values, img)
	}
	p.mu.Lock()
	if p.values == nil {
		p.values = map[*image.Image]func() (T, error){}
	}
	get := p.values[img]
	if get == nil {
		get = sync.OnceValues(func() (T, error) {
			value, err := build(forget)
			if err != nil {
				forget()
			}
			return value, err
		})
		p.values[img] = get
	}
	p.mu.Unlock()
	return get()
}

func awaitCode(ctx context.Context, img *image.Image) error {
	select {
	case <-img.CodeReady():
		return img.Err()
	case <-img.Lost():
		return img.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// codeOf must follow awaitCode.
func codeOf(img *image.Image) io.Reader {
	return io.NewSectionReader(img.CodeFile(), 0, img.Manifest().CodeBytes)
}

// writeJSON makes a file that only root can read.
func writeJSON(root *os.Root, name string, value any) error {
	text, err := json.Marshal(value)
	return errors.Join(err, root.WriteFile(name, text, 0o600))
}

func readJSON(root *os.Root, name string, value any) error {
	text, err := root.ReadFile(name)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// spareCells wait for each image's next clones. Each takes about 5 MB.
const spareCells = 2

// Ready implements runtime.Readier.
func (r *processRuntime) Ready(img *image.Image) {
	r.spawn(func() {
		if awaitCode(r.ctx, img) != nil {
			return
		}
		if t, err := r.template(img); err == nil { // or it is not for cloning, or Clone will say why not
			t.jail.KeepSpares(spareCells)
		}
	})
}

// unpack reads memory only if the snapshot has a container image.
func (r *processRuntime) unpack(code io.Reader, memory io.ReaderAt) (_ *template, err error) {
	t := &template{}
	if t.tool, err = r.criu(); err != nil {
		return nil, err
	}
	if t.jail, err = t.tool.NewJail(); err != nil {
		return nil, err
	}
	if err = t.fill(code); err == nil {
		err = t.image.mount(t.jail, memory)
	}
	if err != nil {
		t.jail.Close()
		return nil, fmt.Errorf("unpacking the snapshot's files: %w", err)
	}
	return t, nil
}

// fill puts a snapshot's code in the template's jail, and reads it.
func (t *template) fill(code io.Reader) (err error) {
	root := t.jail.Root
	if err := cmp.Or(archive.Unpack(bufio.NewReaderSize(code, 128<<10), root, -1), readJSON(root, checkpointPath, &t.checkpoint)); err != nil {
		return err
	}
	if err := errors.Join(t.jail.NameUser(t.checkpoint.Account), criu.Check(root), criu.Seclude(root, t.checkpoint.Account)); err != nil {
		return err
	}
	names, _ := root.ReadFile(namesPath) // without it there are none
	t.names = strings.Fields(string(names))
	t.secrets, err = restoreSecretFiles(root)
	return err
}
