package labnode

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/memory/depot"
	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/node"
	"github.com/forktree/forktree/internal/plan/quota"
	"github.com/forktree/forktree/internal/runtime"
	"github.com/forktree/forktree/internal/serve/gateway"
)

// A Bug breaks one promise on purpose, to show that the checker notices.
type Bug string

const (
	// TornCopy: a node vouches for a stored copy whose middle is not on its disk.
	TornCopy Bug = "torn-copy"
	// OldMemory: clones of a new snapshot map the memory of the first.
	OldMemory Bug = "old-memory"
	// DroppedResponse: now and then the gateway hangs up on a request.
	DroppedResponse Bug = "dropped-response"
	// PhantomInstances: a new instance is only another name for the node's first.
	PhantomInstances Bug = "phantom-instances"
	// ExtraRights: each node spends quota rights that it was never given.
	ExtraRights Bug = "extra-rights"
	// ExtraSlots: each node grants more lazy links than it was told to.
	ExtraSlots Bug = "extra-slots"
)

func (b Bug) plant(config *node.Config) error {
	hooks := &config.Hooks
	switch b {
	case "":
	case TornCopy:
		if config.Name != "s0-n0" { // one good copy lets the run go on
			hooks.Depot.AtStep = func(string) { tearCopies(config.Dir) }
		}
	case OldMemory:
		buggy := new(oldMemory)
		hooks.Started = func(_ *catalog.Catalog, d *depot.Depot) { buggy.depot = d }
		hooks.WrapRuntime = func(r runtime.Runtime) runtime.Runtime {
			buggy.Runtime = r
			return buggy
		}
	case DroppedResponse:
		hooks.WrapGateway = dropSome
	case PhantomInstances:
		hooks.WrapRuntime = func(r runtime.Runtime) runtime.Runtime { return &phantoms{Runtime: r} }
	case ExtraRights:
		hooks.WrapRights = func(held []quota.Parcel) []quota.Parcel { return append(held, quota.Parcel{ID: "forged", Count: 1}) }
	case ExtraSlots:
		config.Slots += depot.DefaultSlots
	default:
		return fmt.Errorf("there is no bug %q to plant", b)
	}
	return nil
}

func tearCopies(dir string) {
	copies, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*.snap"))
	for _, path := range copies {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		if info, err := file.Stat(); err == nil {
			file.WriteAt(make([]byte, 4096), info.Size()/2)
		}
		file.Close()
	}
}

type oldMemory struct {
	runtime.Runtime
	depot *depot.Depot
	once  sync.Once
	first *image.Image
}

func (o *oldMemory) Clone(ctx context.Context, spec runtime.CloneSpec) (runtime.Instance, error) {
	o.once.Do(func() { o.first, _, _ = o.depot.Acquire(spec.Image.Manifest().ID()) }) // and never released
	spec.Image = o.first
	return o.Runtime.Clone(ctx, spec)
}

func dropSome(handle gateway.Handler) gateway.Handler {
	const oneIn = 10
	var requests atomic.Int64
	return func(x *gateway.Exchange) {
		if uri, _ := x.Target(); !strings.HasPrefix(uri, "/function/") || requests.Add(1)%oneIn != 0 {
			handle(x)
		}
	}
}

type phantoms struct {
	runtime.Runtime
	mu    sync.Mutex // guards first, and lets one request at a time into it
	first runtime.Instance
}

func (p *phantoms) Clone(ctx context.Context, spec runtime.CloneSpec) (_ runtime.Instance, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.first == nil {
		if p.first, err = p.Runtime.Clone(ctx, spec); err != nil {
			return nil, err
		}
	}
	gone := make(chan struct{})
	return &phantom{Instance: p.first, busy: &p.mu, gone: gone, kill: sync.OnceFunc(func() { close(gone) })}, nil
}

type phantom struct {
	runtime.Instance
	busy *sync.Mutex
	gone chan struct{}
	kill func()
}

func (p *phantom) Invoke(ctx context.Context, dst, request []byte) ([]byte, error) {
	p.busy.Lock()
	defer p.busy.Unlock()
	return p.Instance.Invoke(ctx, dst, request)
}

func (p *phantom) Stop()                 { p.kill() }
func (p *phantom) Kill()                 { p.kill() }
func (p *phantom) Gone() <-chan struct{} { return p.gone }
