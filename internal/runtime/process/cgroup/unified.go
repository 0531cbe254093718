package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/opencontainers/cgroups"
)

const (
	// nodeLeaf is where the node goes, since in version 2 only the root may have both
	// processes and children with limits.
	nodeLeaf  = "forktree-node"
	maxWeight = 10000

	delegate = "run the node as a systemd unit with Delegate=yes, or alone in a container"
)

func findUnified() (*parent, error) {
	folder, err := ownFolder("")
	if err != nil {
		return nil, err
	}
	offered, err := cgroups.ReadFile(folder, "cgroup.controllers")
	if err != nil {
		return nil, err
	}
	for _, controller := range controllers {
		if !slices.Contains(strings.Fields(offered), controller) {
			return nil, fmt.Errorf("the cgroup %s has no %s controller; %s", folder, controller, delegate)
		}
	}
	isRoot := !cgroups.PathExists(filepath.Join(folder, "cgroup.type"))
	if !isRoot {
		err = moveToLeaf(folder)
	}
	if err == nil {
		err = cgroups.WriteFile(folder, "cgroup.subtree_control", "+"+strings.Join(controllers, " +"))
	}
	if err == nil && !isRoot {
		// The node carries every instance's requests, so it weighs as a process on each core.
		err = cgroups.WriteFile(filepath.Join(folder, nodeLeaf), "cpu.weight", strconv.Itoa(min(weight*runtime.NumCPU(), maxWeight)))
	}
	return &parent{unified: true, folders: map[string]string{"": folder}}, err
}

// moveToLeaf empties the group, unless it has a process that is not the node's.
func moveToLeaf(folder string) error {
	const rounds = 10 // a process may fork while the others move
	leaf := filepath.Join(folder, nodeLeaf)
	for range rounds {
		pids, err := cgroups.GetPids(folder)
		if err != nil || len(pids) == 0 {
			return err
		}
		if i := slices.IndexFunc(pids, isStranger); i >= 0 {
			return fmt.Errorf("the node shares the cgroup %s with process %d; %s", folder, pids[i], delegate)
		}
		if err := os.MkdirAll(leaf, 0o755); err != nil {
			return err
		}
		for _, pid := range pids {
			_ = cgroups.WriteCgroupProc(leaf, pid) // it may have ended, and the next round sees if not
		}
	}
	return errors.New("the node's processes cannot be moved to " + leaf)
}

// isStranger reports whether a process is running, and does not descend from this one.
func isStranger(pid int) bool {
	for pid > 0 && pid != os.Getpid() {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		if err != nil {
			return false
		}
		_, rest, _ := strings.Cut(string(status), "\nPPid:")
		if _, err := fmt.Sscan(rest, &pid); err != nil {
			return true
		}
	}
	return pid != os.Getpid()
}
