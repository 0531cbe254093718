// Package doctor finds out whether a machine is fit to run a node. Where it can,
// it tries the real thing rather than read a version number.
package doctor

import (
	"context"
	"fmt"
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/memory/image"
	"github.com/forktree/forktree/internal/peer/transport"
	"github.com/forktree/forktree/internal/runtime/process/cgroup"
	"github.com/forktree/forktree/internal/runtime/process/criu"
	"github.com/forktree/forktree/internal/runtime/process/egress"
	"github.com/forktree/forktree/internal/runtime/process/rootfs"
	"github.com/forktree/forktree/internal/runtime/wasm/sandbox"
	"github.com/forktree/forktree/internal/sys/cores"
	"github.com/forktree/forktree/internal/sys/ram"
)

// A Verdict says how much a finding matters.
type Verdict string

const (
	OK      Verdict = "ok"
	Warning Verdict = "warning" // it costs speed or a feature
	Failure Verdict = "failure" // a node cannot work
)

// A Finding is the outcome of one check.
type Finding struct {
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Found   string  `json:"found"`
	Cure    string  `json:"cure,omitempty"`
}

// Examine runs every check. data is the node's folder, which need not exist.
func Examine(ctx context.Context, data string) []Finding {
	return []Finding{
		processor(), instances(ctx), lazyForks(), landlock(), memory(), hugePages(),
		disk(data), openFiles(), socketBuffers(), siteWindow(setting("/proc/sys/net/core/rmem_max")),
		toolchain(ctx), processRuntime(ctx), containerImages(), controlGroups(),
	}
}

// judge gives the verdict and the cure only if all is not well.
func judge(name string, well bool, otherwise Verdict, found, cure string) Finding {
	if well {
		return Finding{name, OK, found, ""}
	}
	return Finding{name, otherwise, found, cure}
}

func processor() Finding {
	v3 := runtime.GOARCH != "amd64" || cpu.X86.HasAVX2 && cpu.X86.HasBMI2 && cpu.X86.HasFMA
	return judge("processor", v3, Failure, fmt.Sprintf("%g cores of %s", cores.ThisMachine().Count(), runtime.GOARCH),
		"compiled functions need the x86-64-v3 instructions (AVX2); in a virtual machine, pass the host's processor through")
}

func containerImages() Finding {
	found := "/dev/fuse can be opened"
	err := rootfs.Supported()
	if err != nil {
		found = err.Error()
	}
	return judge("container images", err == nil, Warning, found, "the node will run no function that has an image")
}

func lazyForks() Finding {
	found := "userfaultfd works"
	err := image.LazySupported()
	if err != nil {
		found = err.Error()
	}
	return judge("lazy forks", err == nil, Warning, found, "the node will make full forks only; use Linux 5.11 or later, and let a container call userfaultfd")
}

func landlock() Finding {
	found, has := "seccomp and Landlock", sandbox.HasLandlock()
	if !has {
		found = "seccomp alone"
	}
	return judge("sandbox", has, Warning, found, "add landlock to the lsm= boot parameter")
}

const gigabyte = 1 << 30

func memory() Finding {
	free := float64(ram.Available()) / gigabyte
	return judge("memory", free >= 2, Warning, fmt.Sprintf("%.1f GB available", free),
		"a node holds each function's image, also while it does not run it; set --memory-limit-mb and --standby-mb to fit")
}

func hugePages() Finding {
	const path = "/sys/kernel/mm/transparent_hugepage/shmem_enabled"
	_, mode, _ := strings.Cut(setting(path), "[")
	mode, _, known := strings.Cut(mode, "]")
	if !known {
		mode = "unknown"
	}
	// "never" still lets a node ask for them outright.
	return judge("huge pages", known && mode != "deny", Warning, "for shared memory: "+mode, "images arrive more cheaply in huge pages; write advise to "+path)
}

// disk times a synced write, as publishing and etcd make them.
func disk(data string) Finding {
	const slowSync, leastFree = 100 * time.Millisecond, 4 * gigabyte
	dir, err := filepath.Abs(data)
	for ; err == nil && dir != "/"; dir = filepath.Dir(dir) {
		if _, missing := os.Stat(dir); !os.IsNotExist(missing) {
			break
		}
	}
	var took time.Duration
	var stat unix.Statfs_t
	if err == nil {
		took, err = timeSync(dir)
	}
	if err == nil {
		err = unix.Statfs(dir, &stat)
	}
	if err != nil {
		return Finding{"disk", Failure, err.Error(), "name a folder that this user can write to, with --data"}
	}
	free := float64(stat.Bavail) * float64(stat.Bsize)
	found := fmt.Sprintf("%.0f GB free in %s; a sync takes %v", free/gigabyte, dir, took.Round(100*time.Microsecond))
	if stat.Type == unix.TMPFS_MAGIC {
		return Finding{"disk", Warning, dir + " is in memory", "published snapshots would not survive a reboot; use a real disk"}
	}
	return judge("disk", free >= leastFree && took < slowSync, Warning, found, "snapshots need a few GB, and etcd a sync under "+slowSync.String()+"; use another disk")
}

func timeSync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, ".forktree-doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	began := time.Now()
	if _, err = file.Write(make([]byte, 4096)); err == nil {
		err = file.Sync()
	}
	return time.Since(began), err
}

func openFiles() Finding {
	const enough = 32768 // a gateway admits half as many requests at once
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it cannot fail for this resource
	return judge("open files", limit.Max >= enough, Warning, fmt.Sprint("up to ", limit.Max),
		fmt.Sprintf("each client takes one; raise the hard limit to %d or more (LimitNOFILE, under systemd)", enough))
}

func socketBuffers() Finding {
	const enough = 16 << 20 // eight stripes then fill 10 Gbit/s over 60 ms, with room to spare
	largest := func(name string) int {
		sizes := strings.Fields("0 " + setting("/proc/sys/net/ipv4/"+name))
		size, _ := strconv.Atoi(sizes[len(sizes)-1])
		return size
	}
	least := min(largest("tcp_wmem"), largest("tcp_rmem"))
	return judge("TCP buffers", least >= enough, Warning, fmt.Sprintf("up to %d MB", least>>20),
		fmt.Sprintf("this slows images between far sites; raise the last number of net.ipv4.tcp_wmem and tcp_rmem to %d", enough))
}

// siteWindow judges the text of net.core.rmem_max. Streams within a site set their
// own receive buffer, which the kernel silently cuts down to that.
func siteWindow(rmemMax string) Finding {
	limit, err := strconv.Atoi(strings.TrimSpace(rmemMax))
	found := fmt.Sprintf("up to %d KB", limit>>10)
	if err != nil {
		found = "unknown" // many kernels hide it from a container
	}
	return judge("receive buffers", limit >= transport.ShortWindow, Warning, found,
		fmt.Sprintf("less than %d KB may slow images within a site; raise the machine's net.core.rmem_max to %d or more", transport.ShortWindow>>10, transport.ShortWindow))
}

func toolchain(ctx context.Context) Finding {
	const oldest = "go1.26"
	answer, err := exec.CommandContext(ctx, "go", "env", "GOVERSION").Output()
	found := strings.TrimSpace(string(answer))
	if err != nil {
		found = "none"
	}
	return judge("Go", version.Compare(found, oldest) >= 0, Warning, found, "building a function needs "+oldest+" or later; a node needs none")
}

func processRuntime(ctx context.Context) Finding {
	if _, err := criu.Find(ctx); err != nil {
		return Finding{"CRIU", Warning, "servers cannot be cloned here; their replicas need only root", err.Error()}
	}
	if err := egress.Check(); err != nil {
		return Finding{"CRIU", Warning, "servers can be cloned here, but not those with allow_hosts", err.Error()}
	}
	return Finding{"CRIU", OK, "a threaded server was checkpointed and restored, and answered", ""}
}

func controlGroups() Finding {
	if err := cgroup.Check(); err != nil {
		return Finding{"cgroups", Warning, "a cloned server's limits would be checked only five times a second", err.Error()}
	}
	return Finding{"cgroups", OK, "each cloned server gets one", ""}
}

// setting returns nothing for a file that this kernel lacks.
func setting(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}
