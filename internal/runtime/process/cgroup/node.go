package cgroup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"github.com/opencontainers/cgroups"
)

// nodeWeighs is how many instances a node counts as in version 1.
const nodeWeighs = 4

// FavourNode gives this process a weight of its own against its instances, as it always has in version 2.
// In version 1 it may otherwise share one instance's weight with all of its session. Call it once.
func FavourNode() error {
	p, err := own()
	if err != nil || p.unified {
		return nil
	}
	p.visiting.Lock()
	defer p.visiting.Unlock()
	folders := maps.Clone(p.folders)
	folder := filepath.Join(folders["cpu"], fmt.Sprintf(nameFormat, os.Getpid(), "node"))
	folders["cpu"] = folder
	if err := errors.Join(os.MkdirAll(folder, 0o755), cgroups.WriteFile(folder, "cpu.shares", strconv.Itoa(nodeWeighs*shares))); err != nil {
		return err
	}
	home, err := openTasks(folders)
	if err != nil {
		return err
	}
	p.home = home
	return cgroups.WriteCgroupProc(folder, os.Getpid())
}
