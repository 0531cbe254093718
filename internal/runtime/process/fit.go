package process

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	goruntime "runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	"github.com/forktree/forktree/internal/memory/image/pager"
	"github.com/forktree/forktree/internal/memory/snapshot"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/process/warden"
)

// A platform is what a snapshot took from the machine that it was made on. It
// is the snapshot's state, so a node can judge it before it has any chunk.
type platform struct {
	// Format is 0 in a snapshot of release 0.2 or earlier. Their nodes do not know it, and
	// find themselves unfit since they look for the architecture under another name.
	Format       int
	Architecture string
	Image        bool // its files are a container image's

	Replica runtime.StartCost
	// Package is set in a snapshot that holds no process, and makes it unlike any other.
	Package string `json:",omitempty"`
	// Program lists the files of a node that can serve as such a snapshot's command, unless it brings its own.
	Program []string `json:",omitempty"`

	// Echoes says that the server returned a request's id, so its replicas get the agents for that.
	Echoes bool `json:",omitempty"`
	// RunsNode says that Node.js started with the agents, whether or not it returned an id.
	RunsNode bool `json:",omitempty"`

	// The rest is for clones.
	CRIU   criu.Version      `json:",omitzero"` // the version that took the checkpoint
	Kernel string            // the series, such as 6.1; the vDSO's functions and the saved registers vary with it
	CPU    []string          // the server may have chosen, or compiled, code for any of these
	Files  map[string]string // the digests of the machine's files that are open or mapped

	Reconnects hostCounts `json:",omitempty"` // that a clone opens before it is asked anything

	// StartBytes is the size of the processes' pages after the last fresh start, and 0 if this snapshot comes from one.
	StartBytes int64 `json:",omitempty"`
	// InputHolder is the process that a refresh has given input, which a fresh start would lack. It is 0 if none has.
	InputHolder int   `json:",omitempty"`
	PagesBytes  int64 `json:",omitempty"` // the size of the processes' pages

	Gathered pager.Gathered `json:",omitzero"`

	ExposedUser uint32 `json:",omitempty"` // see checkNamesake

	// Only snapshots from before the key clone have these.
	Seeds    []string          `json:",omitempty"` // those whose generators clones renew
	Twisters []reseed.Twister  `json:",omitempty"` // likewise
	Cut      []json.RawMessage `json:",omitempty"` // reloads that the checkpoint cut; a clone would lack their data, so it is only started

	// See runtime.Fit.
	CopyBytes   int64
	Lanes       int     `json:",omitempty"`
	Concurrency float64 `json:",omitempty"`

	FilesWeighed bool `json:",omitempty"` // CopyBytes has a clone's files
}

const (
	// format is that of the snapshots that this release makes.
	format = 3
	// inputFormat is the latest that it reads, and that of one with an InputHolder. Earlier nodes would start replicas of that.
	inputFormat = 4
	// clonableFormat is release 0.2's. An earlier checkpoint took /dev/shm for /tmp, and has
	// inode numbers that Node.js cannot tell apart. No clone of it can be put right.
	clonableFormat = 2
)

func readPlatform(m snapshot.Manifest) (platform, error) {
	var state struct {
		platform
		Arch string // in place of Format and Architecture, up to release 0.2
	}
	if err := json.Unmarshal(m.State, &state); err != nil {
		return platform{}, fmt.Errorf("the snapshot's state cannot be read (%w); deploy it again", err)
	}
	p := state.platform
	if p.Format == 0 {
		p.Architecture, _, _ = strings.Cut(state.Arch, " ")
		if strings.Contains(state.Arch, "/dev/shm") { // in a remark that 0.2 added
			p.Format = clonableFormat
		}
	}
	return p, nil
}

func (p platform) coldOnly() bool {
	return p.Package != "" || p.Format < clonableFormat || len(p.Cut) > 0
}

var (
	kernelSeries = regexp.MustCompile(`^\d+\.\d+`)
	cpuFeatures  = regexp.MustCompile(`(?m)^(flags|Features)\s*:(.*)$`)
	// Most of x86's flags are about the kernel's business, and differ between
	// machines that run the same programs.
	x86Instructions = regexp.MustCompile(`^(ss+e[2-4].*|pni|avx.*|amx.*|bmi.|fma.?|f16c|v?aes|v?pclmulqdq|sha_ni|gfni|adx|abm|popcnt|movbe|` +
		`cx16|rdrand|rdseed|rdtscp|rdpid|xsave[^s]*|fsgsbase|clflushopt|clwb|rtm|ospke|serialize|waitpkg)$`)
)

var thisMachine = sync.OnceValue(func() platform {
	var name unix.Utsname
	_ = unix.Uname(&name) // cannot fail
	p := platform{Format: format, Architecture: goruntime.GOARCH, Kernel: string(kernelSeries.Find(name.Release[:]))}
	info, _ := os.ReadFile("/proc/cpuinfo")
	if line := cpuFeatures.FindSubmatch(info); line != nil {
		p.CPU = slices.DeleteFunc(strings.Fields(string(line[2])), func(flag string) bool {
			return p.Architecture == "amd64" && !x86Instructions.MatchString(flag)
		})
	}
	return p
})

// describe returns the state of a parent's snapshot.
func (w *warmup) describe(parent parent, checkpoint criu.Checkpoint) ([]byte, error) {
	r, p := w.runtime, thisMachine()
	p.Files, p.CopyBytes = map[string]string{}, checkpoint.CopyBytes
	for _, path := range checkpoint.Files {
		if !strings.HasPrefix(path, "/usr/") && !strings.HasPrefix(path, "/opt/") && !strings.HasPrefix(path, "/lib") {
			continue // the others travel with the snapshot, or are the kernel's
		}
		var err error
		if p.Files[path], err = r.digests.of(path); err != nil {
			return nil, err
		}
	}
	p.Image, p.Replica, p.ExposedUser = w.container != nil, parent.cost, w.exposedUser()
	tool, err := r.criu()
	if err != nil {
		return nil, err
	}
	p.CRIU, p.PagesBytes = tool.Version(), checkpoint.PagesBytes
	w.base.describe(&p)
	return json.Marshal(p)
}

func (r *processRuntime) Fit(m snapshot.Manifest) <-chan runtime.Fit {
	answer := make(chan runtime.Fit, 1)
	r.spawn(func() { answer <- r.fit(m) })
	return answer
}

func (r *processRuntime) fit(m snapshot.Manifest) runtime.Fit {
	p, err := readPlatform(m)
	if err != nil {
		return runtime.Fit{Err: err}
	}
	if p.coldOnly() {
		return runtime.Fit{Err: p.canStart(), ColdOnly: true, Replica: p.Replica, Lanes: p.Lanes, Concurrency: p.Concurrency, CostlyForks: true}
	}
	return runtime.Fit{Err: r.canClone(p), Replica: p.Replica, CopyBytes: p.CopyBytes, Lanes: p.Lanes, Concurrency: p.Concurrency, CostlyForks: true}
}

func needRoot() error {
	if os.Geteuid() != 0 {
		return errors.New("runtime: process needs root, and this node does not run as root; start it as root, or use runtime: wasm")
	}
	return nil
}

// canStart returns what this node lacks for a replica.
func (p platform) canStart() error {
	switch have := thisMachine(); {
	case p.Format > inputFormat:
		return fmt.Errorf("the snapshot has format %d, and this node reads none after %d; upgrade forktree on it", p.Format, inputFormat)
	case p.Architecture != have.Architecture:
		return fmt.Errorf("the snapshot was taken on %s, and this node is %s", p.Architecture, have.Architecture)
	case len(p.Program) > 0 && !slices.ContainsFunc(p.Program, isExecutable):
		return fmt.Errorf("the function's command needs %s, which this node lacks; install it on every node", strings.Join(p.Program, " or "))
	}
	if err := needRoot(); err != nil || !p.Image {
		return err
	}
	return rootfs.Supported()
}

func isExecutable(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0
}

// programOnNodes returns where on a node a command may be found. It returns nothing for one that the jail's /app has.
func programOnNodes(root *os.Root, command, searchPath string) (names []string) {
	folders := strings.Split(searchPath, ":")
	if strings.Contains(command, "/") {
		folders, command = []string{path.Dir(command)}, path.Base(command)
	}
	for _, folder := range folders {
		if !path.IsAbs(folder) {
			folder = path.Join(warden.App, folder)
		}
		name := path.Join(folder, command)
		if jail.Has(name) {
			names = append(names, name)
		} else if _, err := root.Lstat(name[1:]); err == nil {
			return nil
		}
	}
	return names
}

// canClone returns what this node lacks for a clone.
func (r *processRuntime) canClone(want platform) error {
	if want.coldOnly() {
		return errors.New("the snapshot holds no process that can be cloned")
	}
	if err := want.canStart(); err != nil {
		return err
	}
	if err := cmp.Or(r.compare(want), checkNamesake(want.ExposedUser)); err != nil {
		return err
	}
	tool, err := r.criu() // last, since its first trial takes longer than a deploy waits
	if err != nil {
		return err
	}
	return tool.CanRestore(want.CRIU)
}

func (r *processRuntime) compare(want platform) error {
	have := thisMachine()
	lacking := slices.DeleteFunc(slices.Clone(want.CPU), func(flag string) bool { return slices.Contains(have.CPU, flag) })
	switch {
	case len(lacking) > 0:
		return fmt.Errorf("this node's CPU lacks %s; deploy through a node with the fleet's oldest CPU", strings.Join(lacking, ", "))
	case want.Kernel != have.Kernel:
		return fmt.Errorf("the snapshot was taken on Linux %s, and this node runs %s; run one series on all nodes, and deploy again", want.Kernel, have.Kernel)
	}
	if want.Image {
		return nil
	}
	for _, path := range slices.Sorted(maps.Keys(want.Files)) {
		digest, err := r.digests.of(path)
		if err != nil {
			return fmt.Errorf("the snapshot needs a file of its language runtime (%w); install the same packages on every node", err)
		}
		if digest != want.Files[path] {
			return fmt.Errorf("this node's %s is not the one that the snapshot was taken with; install the same version on every node, and deploy again", path)
		}
	}
	return nil
}

// digests remembers what files hash to for as long as they look unchanged.
type digests struct {
	mu    sync.Mutex
	known map[string]digest
}

type digest struct {
	info os.FileInfo
	sum  string
}

func (d *digests) of(path string) (string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	if old, ok := d.known[path]; ok && os.SameFile(old.info, info) && old.info.Size() == info.Size() && old.info.ModTime().Equal(info.ModTime()) {
		return old.sum, nil
	}
	hash := blake3.New(16, nil)
	if _, err := io.CopyBuffer(hash, io.LimitReader(file, info.Size()), make([]byte, 1<<20)); err != nil {
		return "", err
	}
	if d.known == nil {
		d.known = map[string]digest{}
	}
	d.known[path] = digest{info, fmt.Sprintf("%x", hash.Sum(nil))}
	return d.known[path].sum, nil
}
