package process

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	goruntime "runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/snapshot"
)

// A platform is what a snapshot took from the machine that it was made on. It
// is the snapshot's state, so a node can judge it before it has any chunk.
type platform struct {
	Arch   string
	Kernel string            // the series, such as 6.1; the vDSO's functions and the saved registers vary with it
	CPU    []string          // the server may have chosen, or compiled, code for any of these
	Files  map[string]string // the digests of the machine's files that are open or mapped

	Image bool // its files are a container image's

	Reconnects hostCounts `json:",omitempty"` // that a clone opens before it is asked anything

	// Only snapshots from before the key clone have these.
	Seeds    []string          `json:",omitempty"` // those whose generators clones renew
	Twisters []reseed.Twister  `json:",omitempty"` // likewise
	Cut      []json.RawMessage `json:",omitempty"` // reloads that the checkpoint cut; a clone would lack their data, so it is only started

	// See runtime.Fit.
	CopyBytes   int64
	Concurrency float64 `json:",omitempty"`

	FilesWeighed bool `json:",omitempty"` // CopyBytes has a clone's files
}

// laterFormat follows a snapshot's Arch, so that a node of 0.1 finds itself unfit and
// says why. It would guard the shared memory of a server's first process alone.
const laterFormat = " by a forktree later than 0.1"

// scratchFormat follows that, for the nodes after 0.1 that know no scratchPath, and would let clones write in Volumes.
const scratchFormat = ", which has a /dev/shm for each clone"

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
	p := platform{Arch: goruntime.GOARCH, Kernel: string(kernelSeries.Find(name.Release[:]))}
	info, _ := os.ReadFile("/proc/cpuinfo")
	if line := cpuFeatures.FindSubmatch(info); line != nil {
		p.CPU = slices.DeleteFunc(strings.Fields(string(line[2])), func(flag string) bool {
			return p.Arch == "amd64" && !x86Instructions.MatchString(flag)
		})
	}
	return p
})

func (r *processRuntime) describeMachine(checkpoint criu.Checkpoint, hasImage bool) ([]byte, error) {
	p := thisMachine()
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
	p.Image = hasImage
	p.Arch += laterFormat + scratchFormat
	return json.Marshal(p)
}

func (r *processRuntime) Fit(m snapshot.Manifest) <-chan runtime.Fit {
	answer := make(chan runtime.Fit, 1)
	r.spawn(func() { answer <- r.fit(m) })
	return answer
}

func (r *processRuntime) fit(m snapshot.Manifest) runtime.Fit {
	var want platform
	if err := json.Unmarshal(m.State, &want); err != nil {
		return runtime.Fit{Err: fmt.Errorf("the snapshot's state cannot be read (%w); deploy it again", err)}
	}
	err := r.compare(want)
	if err == nil { // CRIU's first trial takes longer than a deploy waits
		_, err = r.criu()
	}
	return runtime.Fit{Err: err, CopyBytes: want.CopyBytes, Concurrency: want.Concurrency, CostlyForks: true, ColdOnly: len(want.Cut) > 0}
}

func (r *processRuntime) compare(want platform) error {
	have := thisMachine()
	lacking := slices.DeleteFunc(want.CPU, func(flag string) bool { return slices.Contains(have.CPU, flag) })
	switch {
	case strings.TrimSuffix(strings.TrimSuffix(want.Arch, scratchFormat), laterFormat) != have.Arch:
		return fmt.Errorf("the snapshot was taken on %s, and this node is %s", want.Arch, have.Arch)
	case len(lacking) > 0:
		return fmt.Errorf("this node's CPU lacks %s; deploy through a node with the fleet's oldest CPU", strings.Join(lacking, ", "))
	case want.Kernel != have.Kernel:
		return fmt.Errorf("the snapshot was taken on Linux %s, and this node runs %s; run one series on all nodes, and deploy again", want.Kernel, have.Kernel)
	}
	if want.Image {
		return rootfs.Supported()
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
