package host

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs2"
)

// rationPeriod is a few of a host's time slices. The kernel's usual 100 ms would make a starved node look like a silent one.
const rationPeriod = 20 * time.Millisecond

// A Ration is a new control group beneath this process's, which can limit one node's processor time. The node must join it
// as it starts, since it makes its instances' groups beneath its own.
type Ration struct {
	Folder string

	mu     sync.Mutex
	limits []float64 // in cores, once for each that is in force
}

// NewRation makes one with no limit.
func NewRation() (*Ration, error) {
	parent, err := ownCPUGroup()
	if err != nil {
		return nil, fmt.Errorf("starve needs a control group: %w", err)
	}
	r := &Ration{Folder: filepath.Join(parent, fmt.Sprintf("forktree-lab-%d-%s", os.Getpid(), rand.Text()[:10]))}
	if err := os.Mkdir(r.Folder, 0o755); err != nil {
		return nil, fmt.Errorf("starve needs the right to make control groups: %w", err)
	}
	if err := r.apply(); err != nil {
		return nil, errors.Join(fmt.Errorf("starve needs the cpu controller beneath %s: %w", parent, err), r.Remove())
	}
	return r, nil
}

func ownCPUGroup() (string, error) {
	if !cgroups.IsCgroup2UnifiedMode() {
		return cgroups.GetOwnCgroupPath("cpu")
	}
	groups, err := cgroups.ParseCgroupFile("/proc/self/cgroup")
	return filepath.Join(fs2.UnifiedMountpoint, groups[""]), err
}

// JoinRation moves this process into the Ration of that folder.
func JoinRation(folder string) error { return cgroups.WriteCgroupProc(folder, os.Getpid()) }

// Limit holds the group to so many cores until lift is called. The least of overlapping limits counts.
func (r *Ration) Limit(cores float64) (lift func() error, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limits = append(r.limits, cores)
	return func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		at := slices.Index(r.limits, cores)
		r.limits = slices.Delete(r.limits, at, at+1)
		return r.apply()
	}, r.apply()
}

func (r *Ration) apply() error {
	unified, period := cgroups.IsCgroup2UnifiedMode(), rationPeriod.Microseconds()
	quota := "-1"
	if len(r.limits) > 0 {
		quota = strconv.Itoa(int(slices.Min(r.limits) * float64(period)))
	} else if unified {
		quota = "max"
	}
	if unified {
		return cgroups.WriteFile(r.Folder, "cpu.max", fmt.Sprint(quota, " ", period))
	}
	return errors.Join(cgroups.WriteFile(r.Folder, "cpu.cfs_period_us", fmt.Sprint(period)), cgroups.WriteFile(r.Folder, "cpu.cfs_quota_us", quota))
}

// Remove is for when the node and its instances have ended.
func (r *Ration) Remove() error { return cgroups.RemovePath(r.Folder) }
