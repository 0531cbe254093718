// Package cgroup gives each instance a control group, so that the kernel bounds its
// memory and tasks, and shares processors equally between instances however many
// threads each has. Groups lie beneath the node's own: the node's limits cover
// them, and whatever ends the node's group ends them.
package cgroup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs"
	"github.com/opencontainers/cgroups/fs2"
)

// An instance weighs as much as one ordinary process, in either version's unit.
const shares, weight = 1024, 100

var controllers = []string{"memory", "pids", "cpu"}

// A parent is the group in which a node makes those of its instances.
type parent struct {
	unified bool
	folders map[string]string // by controller; version 2 has one, under ""
	// home has the files by which a thread returns to the node's groups, in version 1.
	home []*os.File
	// claims stay open for as long as the node runs; see claim.
	claims []*os.File
}

var own = sync.OnceValues(func() (p *parent, err error) {
	if cgroups.IsCgroup2UnifiedMode() {
		p, err = findUnified()
	} else {
		p, err = findLegacy()
	}
	if err != nil {
		return nil, err
	}
	Sweep() // before the claims, since a killed node may have had this one's number
	for _, folder := range p.folders {
		held, err := claim(folder, os.Getpid())
		if err != nil {
			return nil, err
		}
		p.claims = append(p.claims, held)
	}
	trial, err := p.newGroup(1)
	if err != nil {
		return nil, err
	}
	trial.Remove()
	return p, nil
})

// Check says why this process cannot make groups, or returns nil.
func Check() error {
	_, err := own()
	return err
}

// ownFolder returns the group that this process was started in.
func ownFolder(controller string) (string, error) {
	if !cgroups.IsCgroup2UnifiedMode() {
		return cgroups.GetOwnCgroupPath(controller)
	}
	groups, err := cgroups.ParseCgroupFile("/proc/self/cgroup")
	return filepath.Join(fs2.UnifiedMountpoint, strings.TrimSuffix(groups[""], "/"+nodeLeaf)), err
}

func findLegacy() (*parent, error) {
	p := &parent{folders: map[string]string{}}
	for _, controller := range controllers {
		folder, err := ownFolder(controller)
		if err != nil {
			return nil, err
		}
		p.folders[controller] = folder
	}
	var err error
	p.home, err = openTasks(p.folders)
	return p, err
}

// A Group is one instance's. A nil one stands for none, and its methods do the least that they can.
type Group struct {
	parent  *parent
	manager cgroups.Manager
	folders map[string]string
	// entries are what a process joins by: the folder in version 2, and each
	// controller's list of threads in version 1.
	entries []*os.File

	mu sync.Mutex // orders the manager's calls
}

// New returns a group for so many processes and threads, with no limit on memory yet.
// Where Check fails, it returns nil and no error.
func New(tasks int64) (*Group, error) {
	p, err := own()
	if err != nil {
		return nil, nil
	}
	return p.newGroup(tasks)
}

func (p *parent) newGroup(tasks int64) (_ *Group, err error) {
	g := &Group{parent: p, folders: map[string]string{}}
	name := fmt.Sprintf(nameFormat, os.Getpid(), rand.Text()[:10])
	// The managers' Apply would also change the groups above the node's.
	for controller, folder := range p.folders {
		g.folders[controller] = filepath.Join(folder, name)
		err = errors.Join(err, os.MkdirAll(g.folders[controller], 0o755))
	}
	limits := &cgroups.Resources{PidsLimit: &tasks, SkipDevices: true}
	if config := (&cgroups.Cgroup{Resources: limits}); err == nil && p.unified {
		limits.CpuWeight, g.entries = weight, make([]*os.File, 1)
		if g.entries[0], err = os.Open(g.folders[""]); err == nil {
			g.manager, err = fs2.NewManager(config, g.folders[""])
		}
	} else if err == nil {
		limits.CpuShares = shares
		if g.entries, err = openTasks(g.folders); err == nil {
			g.manager, err = fs.NewManager(config, g.folders)
		}
	}
	if err == nil {
		err = g.manager.Set(limits)
	}
	if err != nil {
		g.Remove()
		return nil, fmt.Errorf("making a cgroup: %w", err)
	}
	return g, nil
}

func openTasks(folders map[string]string) (files []*os.File, err error) {
	for _, folder := range folders {
		file, err := os.OpenFile(filepath.Join(folder, "tasks"), os.O_WRONLY, 0)
		if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}

// Start starts cmd, which must have a SysProcAttr, inside the group. The caller's
// thread must be locked, and must not be the main one.
//
// Moving a process that runs would wait for a lock of the whole kernel's. Version 2
// can start one in a group. In version 1 a thread may move itself without that lock,
// so the caller's visits the group to fork.
func (g *Group) Start(cmd *exec.Cmd) error {
	if g == nil {
		return cmd.Start()
	}
	if g.parent.unified {
		cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(g.entries[0].Fd())
		return cmd.Start()
	}
	err := moveThread(g.entries)
	if err == nil {
		err = cmd.Start()
	}
	left := moveThread(g.parent.home)
	if err == nil && left != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait() // the caller gets no process with an error
	}
	return cmp.Or(err, left)
}

func moveThread(lists []*os.File) (err error) {
	for _, list := range lists {
		_, failure := list.WriteString("0")
		err = errors.Join(err, failure)
	}
	return err
}

// yieldedPart is how many times less a group weighs while it yields.
const yieldedPart = 10

// Yield lets all others have the processors first, until end is called or the time is up.
func (g *Group) Yield(atMost time.Duration) (end func()) {
	g.weigh(yieldedPart)
	timer := time.AfterFunc(atMost, func() { g.weigh(1) })
	return func() {
		timer.Stop()
		g.weigh(1)
	}
}

func (g *Group) weigh(part uint64) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	_ = g.manager.Set(&cgroups.Resources{CpuShares: shares / part, CpuWeight: weight / part, SkipDevices: true}) // it may have been removed
}

// Unlimited is the limit on memory that a new group has.
const Unlimited = -1

// LimitMemory bounds all that the kernel holds for the group, swap included. Past
// that it kills the group's largest process.
func (g *Group) LimitMemory(bytes int64) error {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	limits := &cgroups.Resources{Memory: bytes, SkipDevices: true}
	if g.parent.unified || cgroups.PathExists(filepath.Join(g.folders["memory"], "memory.memsw.limit_in_bytes")) {
		limits.MemorySwap = bytes
	}
	return g.manager.Set(limits)
}

// RanOutOfMemory reports whether the kernel has killed one of the group's processes for that.
func (g *Group) RanOutOfMemory() bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	kills, _ := g.manager.OOMKillCount() // a group that has been removed has none
	return kills > 0
}

// Remove is for a group whose processes have all been reaped.
func (g *Group) Remove() {
	if g == nil {
		return
	}
	for _, entry := range g.entries {
		entry.Close()
	}
	for _, folder := range g.folders {
		_ = cgroups.RemovePath(folder) // the next node here sweeps what stays
	}
}
